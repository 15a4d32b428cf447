# killed-forced-init-repeats-epochs

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** `init --force` was killed after its rename. The file was "half formatted", and the next `init` started from epoch 0.

**Cause.** The note was written after the format, and read only under `--force`. A region of the first release had no note at all.

**Fix.** The note is written before the rename, and is read for any half-formatted file. A device has no note, and had the same hole, so a half-formatted one needs `--above`.
Making the label ready before the rename would have let new peers in before the old were revoked.

**Test.** `test_killed_forced_init_repeats_epochs` in `tests/bugs/test_restore_notes.py`. The device's branch has no test.

**Cost.** An `init` after a killed one goes as high as a restore would.
