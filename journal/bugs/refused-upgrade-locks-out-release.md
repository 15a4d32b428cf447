# refused-upgrade-locks-out-release

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A user who could write a region of format 2, but not its folder, was refused for want of a mark. By then the label had been raised, so the release refused the file too.

**Cause.** A join raised the label before it first wrote the mark.

**Fix.** It first checks that the mark can be written.

**Test.** `test_refused_upgrade_locks_out_release` in `tests/bugs/test_marks.py`.

**Cost.** One more `open` in a join.
