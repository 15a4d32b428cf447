# to-thread-flush-confirms-lost-row

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** Two tasks submitted rows and flushed with `asyncio.to_thread(table.flush)`. The one whose row had been refused was told that all was well.

**Cause.** Both flushes ran on one thread of the pool, and shared its cursor.

**Fix.** At first such a flush also heard for the task whose context it had, with a second cursor in the task. That had holes of its own, and [one rule](../flush-and-order.md#the-rule) has replaced it. The options then were:

| Option | Verdict |
|---|---|
| The thread acts as the task | A task's threads that each submit and flush would share one cursor, and hide losses from each other |
| It moves the task's own cursor | A context also passes to child tasks, so a child could take its parent's news |
| It starts there, and moves nothing | The same loss would fail every later flush |

**Test.** `test_to_thread_flush_confirms_lost_row`.
