# two-old-mirror-files-lose-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Older copies were written over two mirrors' files. They outvoted the third, which had been away, and acknowledged rows were gone.

**Cause.** Only a lone server kept a mark.

**Fix.** The store checks and keeps the marks, so mirrors have them ([the rule](../latest-copy.md)). An outranked mirror counts as lost: one is refilled, and two close the stripe until a restore.

**Test.** `test_two_old_mirror_files_lose_rows` in `tests/bugs/test_old_mirrors.py`.

**Cost.** A mirror must be able to write its file's folder.
