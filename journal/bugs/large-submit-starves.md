# large-submit-starves

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** While another thread submitted a light stream of small rows, a row of 5 MiB was never taken.

**Cause.** It waited for an empty queue, and had no place in it.

**Fix.** A submit takes its place on entry. See [flush-and-order.md](../flush-and-order.md).

**Test.** `Order.LargeSubmitStarves`.

**Cost.** Later rows for that column wait behind it.
