# finished-race-refuses-its-loser

State: fixed.

Found by a model that tried to break the last fixes of asyncio.

**How it showed.** On Python 3.14 a holder awaited a task that waited for the first of two. The second asked for the lock just as the first ended, and was refused as a deadlock.

**Cause.** The search for [awaiters](../fences.md#waiting-for-the-first-of-several) takes each future that a done callback holds for one that it holds up. From 3.14 the callback also holds the awaiting task, even once the race is over.

**Fix.** That one is passed over.

**Test.** `test_finished_race_refuses_its_loser`, which fails without the fix only on Python 3.14.

**Cost.** None.
