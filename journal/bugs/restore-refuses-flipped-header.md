# restore-refuses-flipped-header

State: fixed.

Found by a model that followed up a tester's count of restores that failed outright.

**How it showed.** One bit was flipped in the region's header, or in the file's label. `fablock restore` refused the file, so every row was out of reach.

**Cause.** The restore mended single bits in the lines that it read through the header, and took those two as they were.

**Fix.** It first tries each single bit of them against their 64-bit checksums. [limits-disks.md](../limits-disks.md) has the other failures.

**Test.** `test_restore_refuses_flipped_header`.

**Cost.** None.
