# scrub-misses-cached-pages

State: open.

Suspected by a model that read the mirrors' code, and shown by another.

**How it shows.** A follower's file was damaged under a page that it had cached. Five scrubs later it had not noticed. It did at its next start, and took a copy.

**Cause.** The scrub reads through the store's cache, and the store through the kernel's. So damage to the pages most in use stays hidden until they are dropped or the mirror restarts. No damaged page is ever
served. But if two mirrors have such damage, and restart together, the stripe needs a restore that an earlier copy would have spared it.

**Not fixed.** Passing over the store's cache is a few lines, and would pass the test, but the kernel's would still hide a real disk's decay. Dropping that too makes the stripe's own thread wait for the disk, on
all three mirrors at about the same time each day, which could cost elections. The reads belong on a worker thread, checked against checksums that a checkpoint may change meanwhile. That was not tried.

**Test.** `Scenario.ScrubMissesCachedPages` in `tests/mirror/scenario_test.cpp`, an expected failure.
