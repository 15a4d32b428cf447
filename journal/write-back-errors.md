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

What is left: an error after the last peer was killed is kept only as long as the kernel keeps the inode, and another program's `fsync` can take it. Pages that are dropped in the 250 ms before a peer looks can be read as they were.
Only ext4 was tried. A stacked file system, such as overlayfs, may not pass the question on.

The tests use ext4 on a loop device, whose image is on a full tmpfs. The first version left all free blocks of the image as holes, and ext4 turned read-only when a block of its own went there.
Now only the blocks that are reserved for the region's unwritten pages are holes.

## The last peer syncs

An error needs somebody to hear it, and a disk that drops out needs dirty pages to lose. So the last peer to close syncs the file, and stamps a failure as any peer would. Peers share a lock on one byte.
Each lets go of it and then asks whether anybody has it, so of two that close at once at least one syncs. A sync by every closing peer would make each short command wait for all that the others had written.

| `fablock run REGION x -- true`, in ms, 60 runs each, in turn, at a load of 76 | Best | Median |
|---|---|---|
| On ext4, before | 17.1 | 28.1 |
| On ext4, after | 22.8 | 33.5 |
| In `/dev/shm`, before | 19.2 | 29.4 |
| In `/dev/shm`, after | 15.0 | 29.9 |

The rows marked "after" also have the twin mark and its thread. A peer that has written much waits for all of it, with no deadline. Any peer that stays open spares the others.

After a kill nobody is there to sync, and the next peer reads the same whether the kernel wrote every page or dropped some. Only a checksum of each page, or a restore after every last peer's death, would close that.
The last peer then [declares the file closed](closing.md).
