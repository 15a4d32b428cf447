# exit-under-static-guard-leaves-clean

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A program with a global `Guard` called `exit(1)` between two writes, and the next owner was told clean.

**Cause.** [The fix for a static `Mutex`](exit-under-static-mutex-leaves-clean.md) had left guards alone, on the argument that a guard's destructor is its unlock. But `exit` runs that destructor wherever the program is.

**Fix.** `exit()` counts as an unwinding of its thread. Two signs are needed. A thread's own objects are destroyed before any static, which tells on a thread that has locked. An exit handler tells on any
other, for statics older than the first lock. Other threads' guards, and those that are locked during the exit, are unlocked as usual.

**Test.** `test_exit_under_static_guard_leaves_clean`, three ways.

**Cost.** A program that keeps a static guard until `main` returns now leaves it dirty, unless it unlocks first.

**What is left.** [Guards whose destructors are registered later](exit-leaves-late-guard-clean.md) are still clean.

`Exit.LetsAStaticGuardUnlockOverAWordServer` asked for a clean domain after `exit()`, which is this bug. It now asks for a dirty one, and shows the unlock by taking the lock in a later exit handler.
