# one-loss-fails-a-pools-flushes-for-good

State: fixed.

Found by a model that worked on the mirrors.

**How it showed.** After one lost row, 600 of 600 flushes on a pool's threads failed.

**Cause.** [The rule for losses](../flush-and-order.md#the-rule) tells each such flush anew until the row's sender has heard, and that sender never flushed.

**Fix.** `Table.forget_losses()` is the way on. That page says why no automatic end is safe, so a program that neither calls it nor uses `aio.flush` still fails until it opens the table anew.

**Test.** `test_one_loss_fails_a_pools_flushes_for_good`.

**Cost.** One more call.
