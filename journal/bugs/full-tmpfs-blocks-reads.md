# full-tmpfs-blocks-reads

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A column filled its tmpfs. It could then be neither read nor removed.

**Cause.** Reading a hole of a mapped tmpfs takes a page, and a reader looks just past the last row.

**Fix.** A hole that cannot be filled reads as zeros: see [faults-in-a-mapping.md](../faults-in-a-mapping.md).

**Test.** `test_full_tmpfs_blocks_reads`.

**Cost.** Three calls of the kernel for each read of such a hole.
