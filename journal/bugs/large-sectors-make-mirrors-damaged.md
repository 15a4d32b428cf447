# large-sectors-make-mirrors-damaged

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors. The fix of [scrub-misses-cached-pages](scrub-misses-cached-pages.md) had caused it.

**How it showed.** On a disk with sectors of 16 KiB every healthy mirror called its file damaged, and after a restart of all three the stripe needed a restore.

**Cause.** Such a disk refuses a direct read of 4 KiB with `EINVAL`, and the scrub took any failure for damage.

**Fix.** Only `EIO` counts. After any other outcome it reads through the cache.

**Test.** `FileDisk.LargeSectorsMakeMirrorsDamaged` reads less than a sector of an ordinary disk.

**Cost.** On such a disk the kernel's cache can hide damage, as before.
