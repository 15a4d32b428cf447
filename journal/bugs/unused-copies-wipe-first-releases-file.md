# unused-copies-wipe-first-releases-file

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A file that format 1 had used by path became a mirror, beside two copies from when it was new. An unused one led, and wiped it.

**Cause.** Use by path was told by the count of visits, which format 1 did not keep.

**Fix.** A file that says that it was joined counts as visited once.

**Test.** `test_unused_copies_wipe_first_releases_file` in `tests/bugs/test_returning_copies.py`.

**Cost.** Two such files that were both used still tie.
