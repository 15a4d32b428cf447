# failed-forced-init-closes-served-region

State: fixed.

Found by a model that tested the core.

**How it showed.** `init --force` through a URL failed on a note on the operator's own, full disk. By then it had closed the region.

**Cause.** The notes were tried beforehand only if the servers' were complete.

**Fix.** The operator's own are always tried first.

**Test.** `test_failed_forced_init_closes_served_region` in `tests/bugs/test_restore_notes.py`. The note is one that the user may not replace.

**Cost.** None.
