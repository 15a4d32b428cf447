# handlers-append-deadlocks-in-unlock

State: open.

**Who found it.** A model that tested every interface.

**How it showed.** A Python worker left a `with table.lock(...)` while its server paused for 0.55 s. SIGTERM came, and the handler appended a note. The process hung and went on beating, so it kept the lock and the note's column.

**Cause.** An unlock holds back the rows that are bound to its guard, and its wait runs the signal handlers. The handler's row then waits for an unlock further up its own stack. [A callback of loss](unlock-deadlocks-with-loss-callback.md) met the same wait, but it can be let through first.

**A fix to try.** Nothing was built. Running no handlers inside an unlock would make Ctrl-C wait for a silent server, against its 50 ms. So each wait for a row, and a flush, would have to be refused as a wait for oneself, while a plain `submit` goes on working.

**Test.** `test_handlers_append_deadlocks_in_unlock`, an expected failure.
