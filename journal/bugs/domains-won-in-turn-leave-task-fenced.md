# domains-won-in-turn-leave-task-fenced

State: open.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** A task of a lost `aio.lock_all([a, b])` won `a` and `b` in nested blocks, and each of its appends was refused, term after term. The release passes.

**Cause.** The fix of [one-of-lock-all-frees-deposed-task](one-of-lock-all-frees-deposed-task.md) counts only the domains of one call.

**What is left to try.** Count those of all the task's open blocks. No fix was tried.

**Test.** `test_domains_won_in_turn_leave_task_fenced`, an expected failure.
