# refused-append-wedges-small-dataset

State: fixed.

**Who found it.** A model that tested the fixes of flushes and datasets.

**How it showed.** On a nearly full disk, a large append to a dataset of 8 MiB got `no_space`. So did every later append of a block, however small, and even after all rows had been dropped.

**Cause.** The fix of [refused-append-keeps-dropped-rows](refused-append-keeps-dropped-rows.md). A small ring is erased by writing zeros, to keep its pages. The refused block's last pages had never been had, so erasing it needed room, and
that erasure comes before every write. We had seen the danger for a drop, and let it pass over that error; we missed it for a write.

**Fix.** Those blocks are erased as a large ring's are, which skips holes and frees pages. The drop's special case went.

**Test.** `test_refused_append_wedges_small_dataset`, which fails without the fix.
