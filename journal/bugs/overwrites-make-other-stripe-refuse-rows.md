# overwrites-make-other-stripe-refuse-rows

State: fixed.

Found by a model that tested the fixes of old copies. The fix of [stripes-overfill-shared-disk](stripes-overfill-shared-disk.md) had caused it.

**How it showed.** One stripe only overwrote stored pages. With 115 MB free, a writer on the other got `no_space`.

**Cause.** A stripe told the others of every changed page. I had foreseen that, and had it write them out when room ran short, but it looked only twice a second.

**Fix.** It tells only of pages that are holes in the file, and that extra checkpoint is gone. For its own writers it counts all, as before.

**Test.** `FullDisk.OverwritesMakeOtherStripeRefuseRows`.

**Cost.** On a file system that copies on write, another stripe's overwrites are not foreseen.
