# full-disk-blocks-drop

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A served region filled its disk. `drop_before` hid all of a dataset's rows, but failed before it had freed their blocks, at every repeat, so appends failed for ever.

**Cause.** The drop packed the log first, which writes a new page, and erased the blocks last.

**Fix.** It erases the dropped blocks before it packs. In the run that showed the bug, the free space now goes from 2.6 MB to 31 MB, and appends go on.

The packing still came before the server had the room back, which is at its next checkpoint, and a refused write ended the life. So the first tries ended with `revoked`. We built a look at the server's free space, which
passed the test, and took it out again: [a peer now asks before it writes a new page](refused-write-ends-served-life.md), so the packing fails harmlessly, and is left to a later drop as it is by path.

**Test.** `test_full_disk_blocks_drop` in `tests/bugs/test_dataset_rows.py`. It needs root, to mount a small disk. Its first forms passed on the old code too: a disk that only the server has filled is nearly full for a moment, until its pages are saved. It now fills the disk from outside. `test_full_disk_blocks_drop_at_first` shows the second part.

**Cost.** On a nearly full disk, dropped rows stay in the log until the next drop.
