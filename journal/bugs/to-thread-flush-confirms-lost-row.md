# to-thread-flush-confirms-lost-row

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** Two tasks submitted rows and flushed with `asyncio.to_thread(table.flush)`. The one whose row had been refused was told that all was well.

**Cause.** Both flushes ran on one thread of the pool, and shared its cursor.

**Fix.** Such a flush also hears for the task whose context it has. That takes a second cursor in the task, which starts at the task's own.

| Option | Verdict |
|---|---|
| The thread acts as the task | A task's threads that each submit and flush would share one cursor, and hide losses from each other |
| It moves the task's own cursor | A context also passes to child tasks, so a child could take its parent's news |
| It starts there, and moves nothing | The same loss would fail every later flush |

**Test.** `test_to_thread_flush_confirms_lost_row`.

**What is left.** A task that has made no call of its own cannot be told from its parent, so a submit and a flush that it sends to different threads are those threads'.
