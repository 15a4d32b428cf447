# One silent stripe, and the others

Seven open bugs had a stripe's outage, or one peer's cut from it, stop work on the stripes that were well. They had three causes.

## 1. A write that must wait was queued where everybody waits

A thread's write to one stripe comes after its fenced writes to the others. If those were unanswered, the write was *held back* on the link that all of the peer's threads share, and
everything behind it stood still. That was also how a release was kept from overtaking a commit: the sweeper finished it on the same link.

| Option | Verdict |
|---|---|
| A side queue for held-back writes, which other threads overtake | Not built. A guard may change threads, so some must not overtake it, and addresses do not say which: a hold's data and its record are far apart. A mistake gives two owners |
| Every store times out instead | Not built. The lock, `Cell` and `Blank` note a write in memory as they make it. A mistake again costs safety |
| A link for each thread | Not built. It has the side queue's problem, and a connection for each thread |
| **Wait before the write, where a call can be cut short** | Chosen. `Fabric::catch_up()` may time out like a load. A write with no such wait is still held back, so a mistake costs only time |

It takes no extra round trip, since the store would have waited as long. The waits are at the start of a lock and of a release, and before the stores of the catalogue, a draft, a transaction and
`Guard::write`. The call then ends as a crash would have ended it, with a prefix of its writes.

A release that cannot start is owed, and its lock notes the stripes that its thread was waiting for. The sweeper follows all of the life's writes to those before it releases.

## 2. A thread kept its order when nothing rested on it

The order now ends in four places. `unordered_if_it_fails()` does the first three.

| After a failed | Why nothing rests on its writes |
|---|---|
| Release | They are the lock's own. Whatever the thread wrote before them keeps its order. A posted release is left out, since the decider's next write rests on it |
| Draft, or preparation of a transaction | The commit is never made. Each domain's own writes are ahead of its release in one queue |
| Repair | It writes its own domain, or else under the catalogue's lock, whose release is inside the scope and so still waits |
| Call whose caller then has no lock | All its releases have been made or noted. A caller that still has a guard keeps the order, because that guard's next owner may rely on it |

Ending it at the *start* of the next call looked simpler, and is wrong: an unlock has already let go of its guard by then.

`tests/leader/bystander_test.cpp` stalls each of two stripes at each moment of nine calls. It found one place that reading had missed: the last wait of a row for several columns was outside any public call.

## 3. A cut-off peer was spared for the wrong locks

A life that has lost a stripe is revoked if it *needs* it. It was spared if it had only a call there and held any lock, so that one timed-out try deposes no leader. But an unlock counted as such a call,
and a call's own locks counted as a leader's.

- Each lock now says which stripes it cannot be given up without: those of its release, of the rest of a `lock_all`, or all of them for the catalogue, a backup and a removal.
- A peer cannot tell whether its last claim landed, or whether it has been granted a domain since. I first meant to count a waiter that had announced itself. That misses a claim whose answer was lost, which is what a busy peer
  most often has, and deposes a standby that is in nobody's way. But whoever is kept waiting can tell. So a caller notes the seat that holds its domain, its own watcher reads that seat's beats, and those that name the domain's stripe count like silence.
- A revocation needs every stripe, so it is no help when one is out for all. There a creation now gives the catalogue up and waits without it, and `lock_all` takes nothing while it knows a stripe of its own to be silent.

## What remains, and why

- The locks of a change that is in doubt stay taken until the stripe is back, or until the peer is revoked if only it is cut off. That includes the catalogue's. The write on its way may still land, and only that stripe can say no to it.
- A `lock_all` that began before its stripe was known to be silent keeps its earlier locks until its deadline, as it does behind a paused holder.
- A claim that only its rivals can see is freed once one of them has been there for a lease. Tries from short-lived processes do not add up.

## Costs

- A cut-off peer now loses its other locks in cases where it kept them before. If it has no guard on the lost stripe, the notice is `revoked`, with no `unavailable` before it.
- A commit that is cut short between two stripes used to land whole once the stripe was back. Now its next owners finish it or drop it.
- A watcher reads one more beat for each holder that its own callers have waited long for, on stripes but the first.
- A creation with no time to wait no longer sits through a failover of another stripe than 0.
