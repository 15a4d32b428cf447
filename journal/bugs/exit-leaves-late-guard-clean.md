# exit-leaves-late-guard-clean

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** `exit(1)` in mid-section left the domain clean if the guard was `thread_local`, or was a function's static and the call came from a thread that had
never locked.

**Cause.** [Both signs of an exit](exit-under-static-guard-leaves-clean.md) were registered inside `lock()`. Such a guard's destructor is registered just afterwards, and
so ran before them.

**Fix.** `exit()` destroys nothing on the stack. So the destructor of a guard that is anywhere else walks its thread's callers, and looks for `exit` among them. Each walk
also tells where the stack is. That replaces the exit handler. A handler for each lock would leak, and asking whether the guard lies in static storage would miss one in a
static vector, and blame a static `optional` that is merely reset.

**Test.** `test_exit_leaves_late_guard_clean`, three ways.

**Cost.** One walk of the stack for each thread, and for each guard that is destroyed off the stack while it is held, as `lock_all`'s are. I did not time it. `unlock()`
pays nothing.
