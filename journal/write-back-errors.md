# Errors of write-back

When a disk refuses a page, Linux marks the page clean, and tells each open file once, at its next sync. After that a sync succeeds, and reads give the new bytes until the page is dropped from the
cache. Three bugs came of forgetting one of those facts.

**Each sync has an open file to itself.** A server already kept one for its checkpoints' `fdatasync`. Its two workers shared another for `RWF_DSYNC`, so [one could take the other's error](bugs/ledger-takes-logs-write-error.md).
A descriptor for each thread would have to be opened by name at the thread's first write, which can fail, and would miss what came before. There are two, opened at the start, and a write takes whichever is free.
Each hears of every error, so a write may be failed for another's sake. It is tried again, or the server stops, as for its own.

**Peers ask.** They never sync, so [nobody was told](bugs/failed-write-back-loses-writes.md). `sync_file_range` with only `WAIT_BEFORE`, on a range past the end, reports the file's error and waits for nothing.
A peer calls it on a descriptor of its own when it looks for its file, four times a second, and as it joins and closes. Readers without the right to write do not, since the first to hear hides the error from later openers.

**The error is written down, and never retried.** It goes into the boot stamp and condemns the marks, since the failing disk may refuse either. [A server's takeover](bugs/second-serve-forgets-failed-sync.md) syncs first, by the same code.

**A restore writes every stored page again.** Otherwise it would read rows from the cache, pronounce the file sound, and lose them later. Dropping the cache instead would be quicker, and would throw away the only copy.

What is left: an error while nobody has the file open is kept only as long as the kernel keeps the inode, and another program's `fsync` can take it. Pages that are dropped in the 250 ms before a peer looks can be read as they were.
Only ext4 was tried. A stacked file system, such as overlayfs, may not pass the question on.

The tests use ext4 on a loop device, whose image is on a full tmpfs. The first version left all free blocks of the image as holes, and ext4 turned read-only when a block of its own went there.
Now only the blocks that are reserved for the region's unwritten pages are holes.
