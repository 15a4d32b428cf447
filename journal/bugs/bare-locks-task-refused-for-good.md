# bare-locks-task-refused-for-good

State: fixed. It came with the fix of [thread-appends-after-its-leader-is-deposed](thread-appends-after-its-leader-is-deposed.md), which was kept, since that bug is worse.

Found by a model that tried to break the fixes of fences and trunks.

**How it showed.** An asyncio worker used bare `lock()` and `unlock()`, and started its writer task under its first guard. One pause cost it that guard. Every later row of the task raised `Revoked`, though the worker went on to other locks.

**Cause.** A task's bare lock now counts as a block. A lost block binds the tasks that were started in it until the same domain is held again, and not only until the locker's next lock.

**Fix.** The first lock that a task gets after a bare guard has ended frees the tasks that were started under that guard. That is the rule for threads. A `with` block still binds its tasks until its own domain is held again, since there the program has said which tasks belong to it.

**Test.** `test_bare_locks_task_refused_for_good`.

**Cost.** A leader that uses bare locks, is deposed, and then locks some other domain frees its old tasks, as a thread's next lock does. [No rule can tell those two programs apart](../strays.md#what-no-rule-can-do).
