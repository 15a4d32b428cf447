# old-mirror-undoes-backup-restore

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A cluster went back to the same backup twice. One mirror's disk from between then turned up, and the other two took its data.

**Cause.** A restore by path left the terms to start afresh, so the old disk had the higher ones.

**Fix.** The founder begins an era made from the file's restore number. See [Founding, and the loss of two disks](../founding-and-losses.md), for why
eras now count milliseconds.

**Test.** `Losses.OldMirrorUndoesBackupRestore` in `tests/mirror/losses_test.cpp`, and `test_old_mirror_undoes_backup_restore` in
`tests/bugs/test_mirror_files.py`.

**Cost.** The two sound mirrors start again once, since the old disk knows higher starts. If the two restores are made on machines that share no mark,
their order rests on those machines' clocks.

**What failed.** Before eras came from restore numbers, the new rule for old disks made both sound mirrors call themselves old, and closed the stripe.
