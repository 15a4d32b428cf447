# domains-won-in-turn-leave-task-fenced

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** A task of a lost `aio.lock_all([a, b])` won `a` and `b` in nested blocks, and each of its appends was refused, term after term. The release passes.

**Cause.** The fix of [one-of-lock-all-frees-deposed-task](one-of-lock-all-frees-deposed-task.md) counts only the domains of one call.

**Fix.** A task notes each of a lost block's domains that it wins, by either kind of lock, and sheds the fence when it holds them all in one life. See [fences.md](../fences.md#winning-again).
Shedding makes it a new caller, so the pins of its `with` blocks now pass to that too.

**Test.** `test_domains_won_in_turn_leave_task_fenced` and `test_domains_that_are_never_held_together_free_no_task`.

**Cost.** None.
