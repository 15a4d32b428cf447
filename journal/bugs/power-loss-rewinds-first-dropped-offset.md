# power-loss-rewinds-first-dropped-offset

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** On a real ext4, a source committed rows up to offset 100, a consumer truncated them, and the power went. The restore took the offset back to 0, so all the consumed rows were sent again.

**Cause.** The restore threw away the dropped offset, which is synced, if the head, which is not, said that nothing had been dropped. So this hit the first drops of every column.

**Fix.** That special case is gone: an intact dropped offset always counts. A later restore does not name the same loss again.

**Wrong guess.** I meant to keep the special case for a file that is known to have every write. But the head is still at the origin after the first restore, so a second one would have taken the offset back after all.

**Test.** `test_power_loss_rewinds_first_dropped_offset`.

**Cost.** [An offset that was stored ahead of a drop](offset-stored-ahead-of-a-drop-stays-too-high.md) can now stay too high for a column's first drop as for its others.
