# smallest-mirror-stays-full-for-good

State: open.

Found by a model that tested the fixes of old copies.

**How it showed.** One mirror's disk was smaller than the others', and filled. After a truncation it stayed full, through a restart too, so the stripe could not spare another.

**Cause.** The stripe goes on while two have room. The third's checkpoint then never ends, its log fills, and the truncation never reaches it.

**Not fixed.** Going by the smallest disk would let one full follower stop every writer, which mirrors are there to prevent. It should give up its log for a copy instead. That needs a way to abandon a checkpoint with no room
to write the next, and a rule against emptying itself again and again while the stripe is too large for it. `status` says that its disk is full. Starting it with no file mends it.

**Test.** `test_smallest_mirror_stays_full_for_good` is an expected failure.
