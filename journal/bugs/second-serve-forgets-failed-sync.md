# second-serve-forgets-failed-sync

State: fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A first `serve` exited on a failed sync. The second served a row from the kernel's cache, and it was gone after a clean stop.

**Cause.** The failure was forgotten, and the pages were clean by then.

**Fix.** The takeover syncs first, and [a failure is written down](../write-back-errors.md).

**Test.** `test_second_serve_forgets_failed_sync` in `tests/bugs/test_failing_disks.py`.

**Cost.** Such a file needs a restore.
