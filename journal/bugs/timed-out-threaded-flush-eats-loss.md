# timed-out-threaded-flush-eats-loss

State: fixed.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** A task submitted a row and awaited `wait_for(to_thread(table.flush), 0.2)`, which timed out. The row was refused. The task's next `to_thread(table.flush)` succeeded.

**Cause.** [A flush on a pool's thread is made for its task](to-thread-flush-confirms-lost-row.md), and moves the cursor that the task's deputies share (`LossLog::take_for`). The abandoned thread went on waiting, took the news, and
threw it to nobody. The library cannot see that the future was cancelled.

**Fix.** [One rule](../flush-and-order.md#the-rule): each job of a pool is a new caller, and uses up nobody's news.

**Test.** `test_timed_out_threaded_flush_eats_loss`, and `test_a_pools_thread_hides_no_loss_from_its_next_user`. `test_to_thread_flush_confirms_lost_row` used to demand that a task's second such flush succeed. To the library that is this bug, so it now demands a failure until the task has flushed itself.

**Cost.** A task that flushes only through `to_thread` fails at every flush after a loss, until it calls `forget_losses()`. It should use `aio.flush`.
