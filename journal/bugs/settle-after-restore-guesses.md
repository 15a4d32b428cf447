# settle-after-restore-guesses

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A column was made after a backup, the region went back, and the column was made again. The lost row's token settled as committed.

**Cause.** The new column had the old one's index and generation, and its head was past the token. That looks like a row that was committed and dropped.

**Fix.** A position before the column's origin belongs to an earlier column, so it gives `deleted`. The test comes after that of the cuts, which can still say no for a column that format 2's restore had moved.

**Test.** `test_settle_after_restore_guesses` in `tests/bugs/test_tokens.py`.

**Cost.** None.
