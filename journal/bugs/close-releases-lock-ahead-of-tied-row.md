# close-releases-lock-ahead-of-tied-row

State: fixed.

Found by a model that tested the core.

**How it showed.** A leader's link to its column's stripe stalled. Its tied `append` ended as unknown, its unlock gave `unavailable`, and it closed its table. The standby got the lock at once, clean, and the old leader's row later landed behind the standby's.

**Cause.** The close gave up the runs that a steward had yet to judge, and left the life running. The release that had been put off then took them for decided.

**Fix.** A close that gives up any such run ends the life first. The guard's domain is then reclaimed as dirty, once the parcels are final.

**Test.** `TwoStripes.CloseReleasesLockAheadOfTiedRow`.

**Cost.** The standby waits until that life has been revoked, which can take its lease.
