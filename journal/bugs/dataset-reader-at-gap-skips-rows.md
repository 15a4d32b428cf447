# dataset-reader-at-gap-skips-rows

State: fixed.

Found by a model that tested restores.

**How it showed.** Monday's backup was restored and read. Then Tuesday's, the better one, was restored. A reader that had kept its `stop` skipped Tuesday's rows, and was told nothing.

**Cause.** That `stop` was the multiple of 2^39 to which the first restore had moved the end. Every multiple is accepted as a start, and says nothing of which rows lay before it.

**Fix.** A snapshot stops at the end of the stored rows until a row follows the gap, and `wait` waits there. That number means the same in every copy. Refusing multiples would have
[called idle readers lost](idle-dataset-cursor-called-lost.md) again, and numbering rows from a multiple plus the old end, as a column's positions do, would change the numbers of stored rows.

**Later.** `bounds()` ends on the near side too. A multiple is still accepted as a start, since earlier releases gave them out. This one names it only to a reader whom it is telling that its rows were lost.

**Test.** `test_dataset_reader_at_gap_skips_rows` in `tests/bugs/test_dataset_rows.py`.

**Cost.** One more search of the blocks, while a restored dataset has had no new row.
