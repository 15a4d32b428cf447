# nested-job-blocks-unrelated-dirty-run

State: fixed. It came with a fix, and was never released.

Found by a model that tried to break the fixes of `run`.

**How it showed.** While a peer under two nested runs was paused, `run -w 8` on a third, dirty domain exited with 1. While that peer ran, such a run was 1.1 s late.

**Cause.** The fix of [killed-jobs-row-lands-under-next-run](killed-jobs-row-lands-under-next-run.md) recorded only one lock for a peer, and took more to mean every domain.

**Fix.** The same word now has keys of two locks.

**Test.** `test_nested_job_blocks_unrelated_dirty_run`.

**What is left.** A peer under three or more locks still counts for every domain, and two locks whose indices differ by a multiple of 4,095 count for each other.
