# reader-at-gap-skips-rows-of-better-backup

State: fixed.

Found by a model that ran the journal's own list of known losses.

**How it showed.** A backup was restored, and a dataset's reader saved the row number at which it was told to go on. A better backup was then restored. The reader missed that backup's rows, with no error.

**Cause.** `require_not_lost` accepted every multiple of the grid as a start.

**Fix.** It refuses a multiple to which another copy jumped, by the line that [a column's readers use](better-backup-passes-lost-cursor.md).

**Test.** `test_reader_at_gap_skips_rows_of_better_backup`.

**Cost.** As for a column.
