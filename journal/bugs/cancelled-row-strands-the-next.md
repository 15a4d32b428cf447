# cancelled-row-strands-the-next

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** An unlock cancelled a tied row for two columns, and the row behind it was never committed unless another call came.

**Cause.** On memory the callers do the work, and each hands what it leaves to a task. `cancel` did not.

**Fix.** It does now, as does a submit that gives up its wait for room.

**Test.** `Order.CancelledRowStrandsTheNext`.

**Cost.** None.
