# waiting-search-keeps-dead-lives

State: fixed.

Found by a run of all the earlier reproducers, after the last fixes.

**How it showed.** A peer that was revoked 400 times in a few seconds grew by 16 MB, where it had grown by 1.

**Cause.** The fix of [truncation-leaves-dropped-bytes](truncation-leaves-dropped-bytes.md) has each life that sweeps another wait half a second, and then search for dropped rows. The waiting task kept that life, with its caches, even once it had ended.

**Fix.** It keeps only a weak reference while it waits. The next life has the search to make anyway.

**Test.** `Erasing.WaitingSearchKeepsDeadLives`, which fails without the fix.

**Cost.** None. No tester has tried this fix.
