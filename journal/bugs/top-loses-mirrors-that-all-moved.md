# top-loses-mirrors-that-all-moved

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** `fablock top` ran while all three mirrors were moved, one at a time. From the third on it showed them all as unreachable.

**Cause.** Each refresh began from the URL on the command line.

**Fix.** Each begins from the addresses that the last one found.

**Test.** `test_top_loses_mirrors_that_all_moved`.

**Cost.** None.

**The attempt to break it.** It found that [a stray mirror could now pass for the region](status-takes-stray-mirror-for-region.md).
