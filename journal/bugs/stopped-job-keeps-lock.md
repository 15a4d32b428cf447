# stopped-job-keeps-lock

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A job that was stopped by its process group while it truncated a column went on beating, and kept its lock.

**Cause.** The stop caught the process that punches holes. The thread that had started it with `CLONE_VFORK` then never took its own stop,
so the rest of the peer did not either.

**Fix.** The thread waits with `wait4`, which a stop interrupts, and continues the process if that has stopped. A stop is pending by the
time that `setpgid` returns, so the process is caught before it takes its lock, and holds up no revoker.

**Test.** `test_stopped_job_keeps_lock`.

**Cost.** The two share thread-local state while both run, so the waiter makes only raw system calls.
