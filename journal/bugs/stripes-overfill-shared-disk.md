# stripes-overfill-shared-disk

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Four stripes filled the disk that they shared. No truncation freed any of it, even after a restart.

**Cause.** Each counted all of the free space as its own.

**Fix.** They tell each other what they have yet to write. See [Room on a server's disk](../room.md).

**Test.** `test_stripes_overfill_shared_disk`.

**Cost.** Each other stripe keeps 512 KiB from the rest. A busy stripe makes a system call for each stripe of the file, every 5 ms or 512 KiB.
