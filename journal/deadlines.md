# Calls that have begun

A deadline used to end at the grant. What a call did under its locks waited for a silent word server without end, and since Ctrl-C had to work, an interruption
of such a wait ended the peer's life. Eight reported bugs were this one decision.

## The rule

Once it has its locks, a call runs in a `SeenThrough` scope. Its waits give up when its deadline has passed or it is interrupted, *and* the server has been silent for
2 s. That is longer than a failover, so a call with no time to wait still commits through one, and so does a call that meets a signal whose handler does nothing.

The call is then cut short where it stands, as by a crash, but its life goes on. That is sound for three reasons.

- A write never times out. It stays queued, in order. So the region sees a prefix of the call's writes, which every next owner already knows how to finish or drop.
- A release that times out has queued a write, if only a knock at the bell, behind all of its thread's writes to any stripe. The sweeper finishes the release on that
  same stream, and so cannot overtake them.
- Whatever may have passed its commit says `unknown` or `unavailable`, never `timeout`.

## Options

| Option | Outcome |
|---|---|
| Run each commit, creation and deletion as a task that owns its locks and a copy of its bytes | Not built. Every `append_all` over a network would copy its rows and change threads twice, and a holder's `grow` cannot hand its guard over |
| The caller's plain deadline all the way | Not built. It allows 250 ms of silence, so every failover would turn short-deadline commits into `unknown` |
| End the life, as the interruption did | It is the bug: the peer's other locks go too |
| **Cut it short, and keep the order** | Chosen. No copy and no thread |

## What went wrong on the way

`tests/leader/silent_call_test.cpp` stalls each of two stripes at each moment of each call, lets a rival work meanwhile, and then checks the answer against the region.
The reported scripts all passed before it was written. It found the last four of these, and reading found the first two.

| Mistake | Fix |
|---|---|
| Giving a lock back began with a read. If that timed out, nothing was queued, and the sweeper could free a domain on one stripe while its deletion was still on the way to another | The release itself is tried. That also saves a round trip |
| Deletions share a grant of the catalogue, and release their domains on tasks. So the thread that releases is not the one that wrote | `Fabric::follow()` puts it behind all the life's writes. A caller joins another's grant only if its own deadline is no sooner |
| A write that is held back for another stripe starts its own silence, so each stripe cost 2 s more | A limit that has run out once is spent |
| A backup's tasks waited 2 s, and then its thread waited 2 s more on another link | The same, and its locks go back by the call's own deadline |
| A creation landed, and the look at its new lock timed out: `timeout` for a domain that exists | That look only saves the first lock a round trip, and is now skipped |
| `Guard::check()` asked whichever stripe its thread had used last | It asks the guard's |

The fault search then found one more, which crashed: the scope refers to a life's fabric, and outlived it when that life had ended and the call unlocked its last guard.
Those calls now keep the life until they return. The seed was `swarm/datasets/7/3/1000`.

A wrong guess cost two rounds: I took the backup's second 2 s for `next_written()`, which asked a healthy stripe whether to go on waiting for a silent one. That was a
fault too, and is fixed, but not this one.

## One silent stripe

A thread's accesses wait for its earlier writes to other stripes. A lock that had timed out left such a write, its withdrawal, and so took the healthy stripes with it.
Nothing rests on a withdrawal or on an unchanged release, so after either the thread follows only what it followed before.

## Costs

- In the simulator every such call with a timeout of 100 ms has ended 2.7 s into a stall, and a backup 3.5 s. Before, none ended.
- After a commit to several stripes is cut short, its releases were held back on the healthy stripes' streams, which all of that peer's threads share.
  [One silent stripe](silent-stripes.md) ended that, and replaced the second reason above.
- A removal that shares the grant of another thread's can be left in doubt by that thread's deadline.
- A deletion that is cut short leaves its bytes to be erased by the catalogue's next change, as a crash does.
