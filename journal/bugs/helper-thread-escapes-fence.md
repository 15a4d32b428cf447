# helper-thread-escapes-fence

State: fixed.

Found by a model that reviewed the release.

**How it showed.** A thread started inside a deposed leader's `with` block, and `run_in_executor` inside `aio.lock`, each appended behind the new leader's row.

**Cause.** A guard fenced only the threads that had touched it, and the tasks that had inherited its context.

**Fix.** [The process is the owner](../fences.md).

**Tests.** `test_helper_thread_escapes_fence`, `test_guards_fence_whom_the_manual_says` and `Fences.*`.
