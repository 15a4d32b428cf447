# small-block-makes-restore-take-synced-append

State: fixed. It is what the fix of [half-dropped-append-loses-synced-rows](half-dropped-append-loses-synced-rows.md) left.

**Found by** a model that tested every interface, in 1 of 940 random losses of power.

**How it showed.** A dataset had one row in a small block, and then a synced append of 240,000 rows. Its limit dropped that block and the start of the append, and the power went. The restore took out the other 174,464 rows, which were intact.

**Cause.** The small block shared the heads' page, and was zeroed only in the cache. The hole behind it reached the disk. `whole_appends()` kept the rest of an append only if no block came before it.

**Fix.** If the first row's number is intact, it alone says whether the append's start was dropped. Any blocks before that append were then dropped too, and are left out.

**Test.** `test_small_block_makes_restore_take_synced_append`, on a real ext4.

**Cost.** None.

**Not chosen.** Leaving out every dropped block beforehand would change other restores too, since the last block's commit says which frames of the log were packed.
