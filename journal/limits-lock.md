# The admitted limits of the lock and of membership

Each is a limit that the manual or the journal admitted, and that had no test. [Passes side by side](passes-side-by-side.md) has the reclaim's times.

## Fixed

| Limit | Outcome |
|---|---|
| 32 cut-short writes in a row made a record `corrupt`, and 16 a slot | The record had been fixed. [The slot is now](bugs/cut-short-writes-corrupt-slot.md) |
| Where all watchers are restful, a revocation that nobody announced took 300 ms to find | [Had been fixed](bugs/unrung-revocation-reclaims-late.md) |
| While stripe 0 is silent, a joiner can be passed for one more round | Had been fixed, and only the sentence was left. A releaser that cannot read the roster's bell gives every seat a turn. `TwoStripes.HolderThatCannotHearOfAJoinerPassesItOver` shows the joiner getting the very next grant |

## The bound on bypasses

These three stay in the manual. They say what "waiting" and "N" mean, and the argument for each is from reading.

**A peer waits once it has announced itself.** Until a caller's first write has landed, the memory is the same as if it had not called, and it may be paused there for any time. So every lock on shared memory counts from the end of a doorway.
Ours is at most 20 accesses, which the searches check. A peer's later threads have no slot to write. They go in order, so the k-th waits for at most k bounds.

**N counts a peer that has gone, until the others have heard.** On memory the cursor passes one seat at each grant, and it cannot skip a seat that it takes for live. That lasts for a beat, and N never exceeds the seats.
To read every slot at each release would close it, which is the 40 µs scan that the design exists to avoid.

**Over a network, a claim that was sent before the announcement is not counted.** That claim had been decided before the waiter's write landed. Its peer was the holder by then, and only its answer was late. No design can recall an answer.

## Membership

**A life that is revoked while it joins goes unreported.** No caller has seen that life. It has no guard, token or submission, and `identity()` never gave it. So `revoked` would tell a program that it had lost what it never had.

**A damaged revocation closes its seat until a restore.** The seat's beat and door give only a lower bound of the lost number: lives that nobody won, and a restore's jump, leave no trace there.
A word that was rebuilt too low would let a revoked life's writes land again, and the only number that is surely high enough retires the seat. That would free the seat's domains, but joiners read a retired seat as a new format. It is not built.
The other seats [go on](bugs/damaged-seat-closes-region.md), and a waiter's error names the restore.

**A crash on the same host once took 54 ms to act on.** [The traces](exits.md#where-the-worst-cases-go) of the slow ones all had a needed thread off its core. Nothing promises a time for noticing a death. Promise 4 starts at the revocation.

**Under steal the hottest domain's queue never empties.** Each grant names one waiter, and promise 5 forbids passing one that is off its core. So the domain's rate falls below the load that is offered, and an open load then queues without limit.
[That cannot be had both ways](paused-waiters.md#why-no-way-can-be-safe). No waiter is passed more than N times, and `submit` carries the same load.

## Leads

| Lead | Outcome |
|---|---|
| The 99th percentile of `fablock-bench --fabric shm --api lock` rose from 0.13 ms to between 0.19 and 7.9 | It is not in the protocol's steps. In the simulator the same load waits 9.92 µs at the release and 9.95 now, and 575 and 564 at worst. That does not show how either bears stolen time, and real processes were not timed again |
| A crowd of 1,024 joiners revoked one or two peers in 3 runs of 12 | Not run again, for lack of quiet cores |
| One run of 192 peers carried a third of its load | [The link was not the cause](passes-side-by-side.md#192-peers), as far as the simulator shows |

## Weaker tests

The `SweepsDuty` tests now time a reclaim from the revocation itself, and no longer from six round trips later. They still pass.
`Repairer.RepairLivesRunOut` still allows over a second, since [its limit](bugs/repairer-with-no-life-left-holds-domain.md) stands. `ManyDeaths.LargeClusterStallsAfterDeaths` still passes without a fix.
