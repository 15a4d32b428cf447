# readers-lock-blocks-restore-of-an-earlier-format

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A shared lock of a user who may only read holds off the restore by path of a file of an earlier format. The same goes for the format of a DAX device, and by `flock` for an upgrade from format 1.

**Cause.** The programs of those formats show that they have the file open only by a lock that any reader can take.

**A wrong proof.** We had argued that a paused old peer and a reader who holds the same bytes look alike. Their locks do, but the peer also has the file open to write, and the kernel grants a read lease only if nobody has.
A lease had been [rejected](read-lock-blocks-restore.md) because it cannot last through the restore. It need not.

**Fix.** A restore that is denied the lock asks for a lease, and drops it at once. If it got one, it looks for losses, raises the label, which no earlier program accepts, and asks again. A second lease proves that no earlier program has the file or can get it.
From then on the writers' lock decides. A restore that stops for a loss has still changed nothing.

**Tests.** `test_readers_lock_blocks_restore_of_an_earlier_format`. `test_a_lock_on_a_file_of_format_3_may_be_an_old_peers` had let a reader stand for the old peer, which is the very scene of this bug. Its stand-in now has the file open to write. No real program of an earlier release was run beside the fix.

**Cost.** Such a restore rehearses twice.

**What is left.** Only a file's owner and root may ask for a lease, and neither a device nor every file system grants one. There the two runs do look alike.
A reader's `flock` still holds off the upgrade from format 1, which a lease might also settle, though any peer makes that upgrade while it has the file open. `test_readers_flock_blocks_upgrade_from_format_1` is the expected failure.
