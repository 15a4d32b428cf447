# exit-leaves-late-guard-clean

State: open.

Found by a model that tried to break the fixes.

**How it showed.** `exit(1)` in mid-section left the domain clean if the guard was `thread_local`, or was a function's static and the call came from a thread that had never locked.

**Cause.** [Both signs of an exit](exit-under-static-guard-leaves-clean.md) are registered inside `lock()`. Such a guard's destructor is registered just afterwards, and so runs before them.

**Not fixed yet.** A handler that is registered anew at each lock would leak. What is left to try: a destructor could ask whether its guard lies in static or thread-local storage, on the rare path where it is not on the stack.
Meanwhile call `mark_dirty()` before a change and `mark_clean()` after it.

**Test.** `test_exit_leaves_late_guard_clean`, an expected failure.
