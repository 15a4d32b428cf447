# threaded-submit-hides-lost-row

State: open.

Found by a model that tried to break the fixes.

**How it showed.** A task sent its row with `to_thread(column.submit, row)`. The row was refused, another task flushed first, and the sender's own flush then succeeded.

**Cause.** The submit was made as the pool's thread. The task was new to the record of losses at its flush, and a new caller starts at the first loss of which nobody has heard.

**Not fixed yet.** [A flush knows its task](to-thread-flush-confirms-lost-row.md), and a submit could too. But a task that has made no call on the loop has left nothing in its context. Starting new callers at the first loss that its own
sender has not heard would cover that, and would then fail every new task's first flush for as long as one sender never flushes. Meanwhile use `aio.submit`, or look at the submission's receipt.

**Test.** `test_threaded_submit_hides_lost_row`, an expected failure.
