# readers-lock-blocks-restore-of-an-earlier-format

State: open.

Found by a model whose part was not recorded.

**How it showed.** A shared lock of a user who may only read holds off the restore by path of a file of an earlier format. The same goes for the format of a DAX device, and by `flock` for an upgrade from format 1.

**Cause.** The programs of those formats show that they have the file open only by a lock that any reader can take.

**What was tried.** Take run A, in which an old peer has joined and is paused, and run B, in which it was killed and a reader holds the same bytes. The file and its locks are the same in both, and the kernel does not name the owner of such a lock. A restore must not begin in A without fencing that peer, so it cannot simply begin in B. The upgrade does fence, and [a first server now makes one](readers-lock-keeps-first-server-out.md). A restore could too, but it promises to leave a file unchanged if it stops for a loss, and the files that need one cannot be joined. The way on is still to restore a copy and move it into place.

**Test.** `test_readers_lock_blocks_restore_of_an_earlier_format` is the expected failure.
