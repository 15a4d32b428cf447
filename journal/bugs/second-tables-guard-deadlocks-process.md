# second-tables-guard-deadlocks-process

State: fixed. One of this round's fixes brought it.

**Who found it.** A model that tested every interface.

**How it showed.** Through a server, a long-lived `Table` submitted to columns with a limit, inside the locks of brief tables. In the second job every call of the process hung, whatever its timeout.

**Cause.** That of [second-tables-guard-stops-expiry](second-tables-guard-stops-expiry.md). The timekeeper's weak pointer kept the loan's deleter, and so the closed table's life. By reading, the next loan destroyed that life under the timekeeper's mutex, in a task that then waited. The next task blocked the whole loop on that mutex.

**Fix.** The same. The pointer and the mutex have gone.

**Test.** `test_second_tables_guard_deadlocks_process`.

**Cost.** None besides that fix's.
