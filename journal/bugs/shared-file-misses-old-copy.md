# shared-file-misses-old-copy

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A file was shared with `chmod`, and its mark was not. For the other user an older copy passed.

**Cause.** A peer that could not use the mark went on without it.

**Fix.** It is refused, with the mark's name ([the rule](../latest-copy.md)). Looking needs no mark. The owner's next join still gives the mark the file's mode.

**Test.** `test_shared_file_misses_old_copy` in `tests/bugs/test_old_copies.py`.

**Cost.** Whoever shares a file must share its mark.
