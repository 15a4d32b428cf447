# restored-mirror-refuses-next-client

State: fixed.

Found by a model that was writing the test of [another bug](two-old-mirror-files-lose-rows.md).

**How it showed.** In 4 runs of 12, the first client after a successful restore of three mirrors was refused, with an empty reason.

**Cause.** A mirror that had just been filled by the new leader still had the others' reports from before, in which two were lost. By those the stripe needed a restore, and it had the most to go on from, so it refused in place of redirecting.

**Fix.** A mirror that hears a leader knows of no need for a restore.

**Test.** `Rules.RestoredMirrorRefusesNextClient` in `tests/mirror/rules_test.cpp` scripts it. `test_two_old_mirror_files_lose_rows` in `tests/bugs/test_old_mirrors.py` takes a lock straight after its restore. That shows it only by luck.

**Cost.** None.
