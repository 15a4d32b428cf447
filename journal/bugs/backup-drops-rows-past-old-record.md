# backup-drops-rows-past-old-record

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** By path, a page of the lock table went back by five appends. The backup succeeded, and its copy passed `check` and `restore` with one row of six.

**Cause.** The copier went by the record's tail, and gave the copy a new, sound record, even if the original had been condemned.

**Fix.** A record that is condemned, or is older than its rows, counts as damage. So the domain is copied whole with that record, and the restore names and saves the rows.

**Test.** `test_backup_drops_rows_past_old_record`.

**Cost.** By path, one more read for each copy of a column that is made with no lock.

**One hold behind.** At first `check` and `--no-locks` could not tell such a record from a holder who has yet to commit. But whoever enters a free record says so in its slot before it stores a row, and until the record has moved on. So rows of the next epoch, with no such slot and a record that has not changed meanwhile, prove that the page went back. That reads every seat's slot, and only when such rows are there. The test's scene with one hold now passes, and so does that of `test_check_passes_page_that_went_back`.

If the page does show a holder, it is that of a crash before the commit: see [page-that-went-back-repeats-epochs](page-that-went-back-repeats-epochs.md).
