# later-row-passes-append-all

State: open.

**Who found it.** A model that tested the fixes of Python and fences found it with a signal. The model that tried to fix that found that it needs none.

**How it showed.** One thread waited in `append_all([a, b])` while another peer held `a`. A second thread's later row for `b` landed first. So did one for `a`, if the first thread was Python's main one and got a signal.

**Cause.** `append_all` waits for the rows before it, and then takes its locks itself. It has no job in the columns' queues, so later rows cannot wait for it. Only the queue of the lock that it is waiting for keeps its place, and a signal takes it out of that one.

| Tried | What happened |
|---|---|
| `wait_in_order()` in the binding, as `append` has | The later row still passed. It keeps a job's place, and there is no job |
| Run the handlers without leaving the lock's queue | The order in `a` was kept. But a handler that appended to `a` waited behind its own thread until its timeout, so one with none would hang. It does nothing for `b` |
| `submit_all(...).wait()` in the program | The order was kept through the signal |

**What is left to try.** Make `append_all` a blocking job for several columns. The queue has blocking jobs only for one column, so that is a change of design, and [flush-and-order.md](../flush-and-order.md) says why it was not chosen. A plain submission will not do in its place, because it waits for room and its failure is also reported by `flush`.

**Tests.** `test_later_row_passes_append_all`, and the way `all` of `test_signal_lets_later_row_pass`. Both are expected failures.
