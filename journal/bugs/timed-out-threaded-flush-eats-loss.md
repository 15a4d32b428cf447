# timed-out-threaded-flush-eats-loss

State: open.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** A task submitted a row and awaited `wait_for(to_thread(table.flush), 0.2)`, which timed out. The row was refused. The task's next `to_thread(table.flush)` succeeded.

**Cause.** [A flush on a pool's thread is made for its task](to-thread-flush-confirms-lost-row.md), and moves the cursor that the task's deputies share (`LossLog::take_for`). The abandoned thread went on waiting, took the news, and
threw it to nobody. The library cannot see that the future was cancelled.

**Not fixed yet.** A deputy that never moved the cursor would be right here, but a task that flushes only through `to_thread` would then fail at every flush for ever. Meanwhile use `aio.flush`, or give the timeout to `flush` itself.

**Test.** `test_timed_out_threaded_flush_eats_loss`, an expected failure.
