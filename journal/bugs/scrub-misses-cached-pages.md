# scrub-misses-cached-pages

State: fixed.

Suspected by a model that read the mirrors' code, and shown by another.

**How it shows.** A follower's file was damaged under a page that it had cached. Five scrubs later it had not noticed. It did at its next start, and took a copy.

**Cause.** The scrub reads through the store's cache, and the store through the kernel's. So damage to the pages most in use stays hidden until they are dropped or the mirror restarts. No damaged page is ever
served. But if two mirrors have such damage, and restart together, the stripe needs a restore that an earlier copy would have spared it.

**Fix.** The loop lists the checksums of the next pages and their directories, leaving out what has yet to be written. The checkpoints' worker reads them with `O_DIRECT` and compares. It does its jobs in order, so a later checkpoint
cannot change a page before it is read. The scrub also no longer makes the stripe's own thread wait for a page, or pushes others out of either cache.

Dropping the kernel's cache instead was weighed. It skips large folios that reach beyond the range, and dropping a whole stripe's would slow all three mirrors at once.

**Test.** `Scenario.ScrubMissesCachedPages`. It has only the store's cache: no test damages a disk beneath the kernel's.

**Cost.** One more descriptor for each stripe. A checkpoint's piece may wait for 256 KiB of reading.
