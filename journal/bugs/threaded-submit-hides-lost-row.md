# threaded-submit-hides-lost-row

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A task sent its row with `to_thread(column.submit, row)`. The row was refused, another task flushed first, and the sender's own flush then succeeded.

**Cause.** The submit was made as the pool's thread. The task was new to the record of losses at its flush, and a new caller starts at the first loss of which nobody has heard.

**Fix.** [One rule](../flush-and-order.md#the-rule): a new caller starts at the first loss that its own sender has not heard. We had first turned that down for its false alarms, and tried to trace the thread back to its task, which leaves nothing in its context until it makes a call.

**Test.** `test_threaded_submit_hides_lost_row`, and `Flushes.EveryNewThreadHearsOfALossUntilItsSenderHas`.

**Cost.** False alarms for new tasks, which that page tells of.
