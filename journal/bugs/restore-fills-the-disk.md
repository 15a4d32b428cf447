# restore-fills-the-disk

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** 64 columns of 8 MiB with one row each filled a disk of 128 MiB at every restore, which then failed.

**Cause.** A small ring is erased by storing zeros, to keep its pages mapped, and the restore did that to holes too.

**Fix.** The restore gives free space back, which skips holes.

**Test.** `Holes.RestoreFillsTheDisk`.

**Cost.** None. With 4,000 columns of 2 MiB and one row each, on ext4 and a busy machine, one restore took 41 s and left a file of 7.2 GB. It now took
0.7 s and left 26 MB.
