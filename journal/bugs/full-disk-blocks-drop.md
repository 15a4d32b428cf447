# full-disk-blocks-drop

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A served region filled its disk. `drop_before` hid all of a dataset's rows, but failed before it had freed their blocks, at every repeat, so appends failed for ever.

**Cause.** The drop packed the log first, which writes a new page, and erased the blocks last.

**Fix.** It erases the dropped blocks before it packs. In the run that showed the bug, the free space now goes from 2.6 MB to 31 MB, and appends go on.

What is left: the packing comes before the server has noticed the room, so the first tries of the drop still end with `revoked`, for a full disk, and a later one succeeds. Trigger: a served region on a full disk, with loose rows among those dropped.

**Test.** `test_full_disk_blocks_drop` in `tests/bugs/test_dataset_rows.py`. It needs root, to mount a small disk. Its first forms passed on the old code too: a disk that only the server has filled is nearly full for a moment, until its pages are saved. It now fills the disk from outside. `test_full_disk_blocks_drop_at_first` is the expected failure for what is left.

**Cost.** None.
