# Whom a call is made for

## The problem

"A thread that holds a guard" was the unit of every fence, and a thread was whoever had called `lock()`. Guards move between threads, and
asyncio runs many leaders on one. So a deposed leader's rows landed ([one way](bugs/moved-guard-rows-land-late.md)), and innocent tasks were refused.

## The design

A `Caller` is a thread's or a task's identity, with a place for state. A binding can name another for the length of a call, and say which
callers it acts inside. Guards are counted for callers. Pins stay with the thread, since it is the thread that a wait would block.

| Who counts a guard | Verdict |
|---|---|
| Whoever locked it | The bug |
| Whoever used it last | A thread that lends its guard to a helper for one call is no longer fenced |
| Its last keeper, and each borrower | Built first: a move changed the keeper. But [a container moves guards](bugs/neighbours-move-unfences-leader.md) that are not its thread's |
| Every thread of the peer | Breaks the promise that a submitted row outlasts revocations |
| **Everybody who has locked, moved or used it** | Chosen. A pool's thread that gave it away is refused while somebody else keeps it dead, which is the lesser harm |

The others were weighed on paper.

A caller's counts used to be in order of age, because it could lock only in the present life. It can now be handed an older guard than
those that it has, and a peer may change seats between lives. So each life has a serial number in its process.

## What it costs

A caller may act on two threads at once, so its state is behind a mutex, which a lock takes a few times, uncontended. A move of a guard
compares two numbers.
