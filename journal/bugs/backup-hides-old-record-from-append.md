# backup-hides-old-record-from-append

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** By path, a page of the lock table went back by one append. An append noticed that, unless a backup had run first. Then it overwrote the confirmed row, and a restore named no loss.

**Cause.** A row of the very next epoch past the tail may be a present holder's, so [the look at the opening](page-that-went-back-repeats-epochs.md) passed over it. Only an append looked again under the lock. Any other hold spent that epoch, and the row then looked like a dead writer's.

**Fix.** The opening notes that there is such a row. If this life is then granted that same epoch, nobody can have had it, and the record is condemned. That covers every taker of a lock, a bare `lock()` and the timekeeper too.

**Test.** `test_backup_hides_old_record_from_append`, and `test_page_that_went_back_repeats_a_locks_epoch` with one lost hold.

**Cost.** None in the usual case, which has no row past the tail.

**A wrong guess.** The tester and we both thought at first that the backup took its locks by another way. It did not, and a bare lock had the same bug.

**What is left.** `check` takes no lock, so it still passes a record that is one hold behind. A start of the machine raises the next epoch, which hides such a record too.
