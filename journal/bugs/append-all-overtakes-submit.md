# append-all-overtakes-submit

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A thread submitted a row to a column that another peer held, and then called `append_all`. The later row landed first.

**Cause.** `append_all` took its locks with no look at the queue.

**Fix.** It first waits for the earlier submissions to its columns. See [flush-and-order.md](../flush-and-order.md), also for the one case in which it may still pass another thread's.

**Test.** `Order.AppendAllOvertakesSubmit`.

**Cost.** It can wait longer, within its deadline.
