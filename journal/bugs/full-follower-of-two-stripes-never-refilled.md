# full-follower-of-two-stripes-never-refilled

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** With two stripes in each file, a full follower got no copy after a truncation. With the larger disk, it was [wiped with no truncation at all](full-follower-wiped-with-no-truncation.md).

**Cause.** The first fix of [smallest-mirror-stays-full-for-good](smallest-mirror-stays-full-for-good.md) compared whole files, less one log. The other stripes' logs go by the size of each disk, and outweighed the pages.

**Fix.** Each counts the stripe's own pages, by `SEEK_HOLE` on the checkpoints' worker. That is the same on a disk that compresses.

**Test.** `test_full_follower_of_two_stripes_never_refilled`.

**Cost.** A walk of the stripe's extents twice a second, on both mirrors, while one is stuck.
