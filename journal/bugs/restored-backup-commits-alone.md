# restored-backup-commits-alone

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** After going back to a backup, the mirror with the file acknowledged rows while it was still filling the others. The loss of that
one disk lost them.

**Cause.** A backup's label does not say that it is for mirrors, and that absence was taken to mean a lone server which must go on serving.

**Fix.** Only a file that a lone server's clients wrote to commits alone. The label has no say. See [Founding, and the loss of two
disks](../founding-and-losses.md).

**Test.** `Losses.RestoredBackupCommitsAlone` in `tests/mirror/losses_test.cpp`. `Losses.AFileThatALoneServersClientsWroteToCommitsAlone` shows the
other side.

**Cost.** A restored backup is served only once its first copy has ended.

**What failed.** The first test passed on the old code. Its file had no pages, so the copy ended before anything could commit alone.
