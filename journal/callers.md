# Whom a call is made for

## The problem

"A thread that holds a guard" was the unit of every fence, and a thread was whoever had called `lock()`. Guards move between threads, and
asyncio runs many leaders on one. So a deposed leader's rows landed ([one way](bugs/moved-guard-rows-land-late.md)), and innocent tasks were refused.

## The design

A `Caller` is a thread's or a task's identity, with a place for state. A binding can name another for the length of a call, and say which
callers it acts inside. Guards are counted for callers. Pins stay with the thread, since it is the thread that a wait would block.

| Who counts a guard | Verdict |
|---|---|
| Whoever locked it | The bug. It also refuses the rows of a pool's thread that gave the guard away |
| Whoever used it last | A thread that lends its guard to a helper for one call is no longer fenced |
| Everybody who ever touched it | Safe, but the pool's thread is refused for as long as somebody else keeps a dead guard |
| Every thread of the peer | Breaks the promise that a submitted row outlasts revocations |
| **Its keeper, and each borrower** | Chosen. Locking, moving and pinning change the keeper, and any other call adds a borrower |

These were weighed on paper, and only the last was built.

A caller's counts used to be in order of age, because it could lock only in the present life. It can now be handed an older guard than
those that it has, and a peer may change seats between lives. So each life has a serial number in its process.

## What it costs

A caller may act on two threads at once, so its state is behind a mutex, which a lock takes a few times, uncontended. A move of a guard
compares two numbers.
