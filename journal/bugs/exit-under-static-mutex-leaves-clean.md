# exit-under-static-mutex-leaves-clean

State: fixed.

Found by a model that tested the core.

**How it showed.** A program called `exit(1)` between two writes under a static `Mutex`. The next owner was told clean.

**Cause.** `exit` destroys statics but not the `scoped_lock`, and the default `~Mutex` released its guard as an ordinary unlock.

**Fix.** A `Mutex` that is destroyed while locked marks its guard dirty. A static `Guard` was left as it was, which [proved wrong](exit-under-static-guard-leaves-clean.md).

**Test.** `MutexTest.ExitUnderStaticMutexLeavesClean`. It costs nothing.
