# own-unlock-ignores-calls-deadline

State: fixed.

Found by the [table of calls](../table-of-calls.md).

**How it showed.** Calls that take a lock by themselves, such as `keep`, `read_all` and `settle`, had no deadline. Each gave `unavailable` if its server fell silent for 2 s at its last step, where the manual says that it waits.
`Guard::write_all` had the opposite fault, and outlasted its 2 s.

**Cause.** They ended with `Guard::unlock()`, which has 2 s of its own.

**Fix.** Such a release has the call's deadline. `write_all` has one limit for the write and the unlock.

**Test.** `EveryCall.SilentServer`.

**Cost.** None.
