# Faults that the simulator cannot see

## The problem

The searches were clean. But the simulator has one real thread, no `fork`, no `exit`, no
descriptors, and a fabric that sends every write by itself. So the library was read once more, asking of each wait "what if
the server is silent now?" and of each write "what if this throws, or nobody waits for it?". Each suspicion became a test
in `tests/edges`, with real threads and a hook on every access. All but the last row below were seen to fail first.

| What the test showed | The kind | The fix |
|---|---|---|
| A `try_lock` over TCP lost a repair and returned. Its "repairing" flag had travelled, and the write that lowered it had not. The next dead holder was never reclaimed | A queued write travelled only when some thread waited | Heartbeats send the data links too |
| A store failed in an unlock. The peer lived on, and held the domain for ever | A lock's writes can stop halfway | `Member::or_end`: the life ends, and the usual recovery runs |
| One thread made a draft for two stripes, and another committed it. One column had the row and the other did not | A fence orders one thread's accesses | Such a draft waits for its rows. The commit used to pay that trip |
| `lock` of a dirty domain and a failing `lock_all` outlasted their deadlines | A release has no deadline | `Hold::release_by` |
| Opening and closing a table hung at some steps | The library's threads had unbounded waits, and closing waits for them | Each has a bound |
| `lock` with no deadline failed with `unavailable` when another stripe was silent | A question to the control plane gave up after 3 s | No answer counts as "not revoked", which is the safe side |
| A thread behind an idle guard of its own peer never heard of a revocation | Only the fabric told of it | The end of a life shuts its gates |
| A revocation after the commit point of a row for two columns was told to nobody | An ignored result counted as heard | `Access::release_unheard` |
| A guard taken during one exception, and dropped by another on a second thread, left the domain clean | Each thread counts its own exceptions | The count is compared only on the same thread |
| With too few descriptors, opening threw Asio's exception | Only `Error` became a `Result` | So does `std::system_error` |
| After a new format, old handles timed out for ever. The audit found this one | A retired seat looked merely full | `bad_region` |

[assumptions.md](assumptions.md) has the faults around `fork`, `exit` and `fsync`.

## A failing call that holds a lock

A call whose deadline passes may hold locks that a silent server will not take back. These were weighed, not built:

| Option | Why not |
|---|---|
| Give the release the deadline, and end the life if it passes | A short pause of one server would cost a peer all its other locks |
| Release without reading the bell | It skips the waiters, and the bound on passing them is lost |
| Try the release again later | It may have cleared the bell and not yet moved the cursor |

So the call first reads one line. If that is answered it releases as usual. If not, the sweeper does so once the server is
back. Only a server that falls silent for 2 s between that read and the release costs a life.

## Left as they are

- `settle` cannot answer once the row's place has been reused. Answering would need a record of every commit.
- Creating or deleting a domain waits for a silent server once it has begun, whatever its deadline.

## Tests that had been thinned

Every change to an existing fault test was read again. The single-crash sweeps had become stricter: 12 seeds at every
step, where a seed for each step had skipped some. Five things had been lost on the way and are back: a seed for each pair
of steps in the two-crash sweeps, 90 of random traffic's 100 seeds, and three sweeps over every step that had each been
replaced by a narrower test. All passed. One test of round trips had been given a head start to stop it flaking; the
counter was at fault, since it took a queued write for a new trip.

## A fork during the first call

`Fork.NeverLeavesAChildsNewGateLockedByAThreadOfTheParent` later hung once on a loaded machine. The gates' mutexes were
already made anew in a child. What was left was C++'s own guard around a function's static: the test's other thread was
making the platform when the first fork came. The library's few such statics are now made when it is loaded.
