# backup-drops-rows-past-old-record

State: partly fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** By path, a page of the lock table went back by five appends. The backup succeeded, and its copy passed `check` and `restore` with one row of six.

**Cause.** The copier went by the record's tail, and gave the copy a new, sound record, even if the original had been condemned.

**Fix.** A record that is condemned, or is older than its rows, counts as damage. So the domain is copied whole with that record, and the restore names and saves the rows.

**Test.** `test_backup_drops_rows_past_old_record`.

**Cost.** By path, one more read for each copy of a column that is made with no lock.

**What is left.** `--no-locks` cannot tell a record that is one hold behind from a holder who has yet to commit. That scene is an expected failure.
