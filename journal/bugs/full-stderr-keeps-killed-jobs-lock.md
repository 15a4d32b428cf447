# full-stderr-keeps-killed-jobs-lock

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** A job's standard error was a full pipe, and its server paused for half the lease. The command was never thawed, and after a SIGKILL of `run` it stayed, and so did the lock.

**Cause.** The thread that watches the processes blocked in saying that the command was frozen.

**Fix.** A thread of its own says that, and nothing waits for it. Asking `poll` first would race with the pipe's other writers. Every other message of the keeper comes after the command has gone and the lock is given up or lost.

**Test.** `test_full_stderr_keeps_killed_jobs_lock`.

**Cost.** A freeze that comes while the last one's line is still waiting is not reported.
