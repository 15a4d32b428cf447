# flush-confirms-lost-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Four threads each submitted a row that could not fit, and flushed. Three were told that all was well. A cancelled `aio.flush` hid the failure from everybody.

**Cause.** The first flush to end emptied the peer's one record of losses, even if its result was then dropped.

**Fix.** Each caller has a cursor in a numbered log of losses, and it moves only when the result is handed over. See [flush-and-order.md](../flush-and-order.md).

**Test.** `Flushes.FlushConfirmsLostRows`, and `Flushes.AWaitWhoseResultIsDroppedUsesUpNoLoss`.

**Cost.** Each thread that flushes hears of each loss, so one loss can fail several flushes.
