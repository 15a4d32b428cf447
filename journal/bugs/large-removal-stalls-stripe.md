# large-removal-stalls-stripe

State: fixed.

**Found by** a model that tried other stores' bugs on this one.

**How it showed.** After a column of 1,400 MiB was removed, a bystander's append to another column waited 701 and 702 ms, against 27 and 48 after one of 32 MiB.

**Cause.** A checkpoint made each hole with one call of `fallocate`. The kernel keeps every write out of the file meanwhile, the log's too.

**Fix.** A hole is made in slices that each have at most 2 MiB of data, with a pause of 50 µs between two. A stretch with no data costs no call, so wiping a sparse stripe is still quick.
The longest appends then took 25 and 14 ms after the large removals, and 55 and 57 after the small ones, on a crowded machine.

**Tests.** `FileDisk.LargeRemovalStallsStripe`, `FileDisk.MakesALargeHoleWholeAndNoLargerThanItWasAsked`.

**Cost.** The pauses add about 50 ms for each gigabyte, by calculation.
