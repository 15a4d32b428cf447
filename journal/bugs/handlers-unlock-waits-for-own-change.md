# handlers-unlock-waits-for-own-change

State: fixed. It came with the fix of [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md).

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** SIGTERM came while `guard.append` waited out a stall of 0.3 s. The handler unlocked another guard, or joined a thread that did, and the process hung with its locks.

**Cause.** Python runs handlers inside a guard's call. The unlock waited for that call, with no limit while the server answered.

**Fix.** After 2 s with a sound server, an unlock that waits only for such changes succeeds, and a task makes the release once they have ended. The next owner still comes after them.

**Options.** Knowing the change's thread misses the handler that joins a worker. Failing the unlock would lose the guard, and so fence the process, with no fault at all.

**Test.** `FailedUnlock.HandlersUnlockWaitsForOwnChange`.

**Cost.** Such an unlock takes 2 s, and its domain is not yet free when it returns.
