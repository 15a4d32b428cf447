# flipped-catalogue-lock-blocks-backups

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** One flipped bit in the catalogue's root, or in the record of its lock, failed every backup, with locks and without.

**Cause.** The backup mends only the catalogue's entries.

**Fix.** A backup needs little of either. It read the root only to see that it had not changed, and now compares the raw line. Of the lock's record it needs the highest index, which `MendedEntries` finds as a restore does, however bad the damage is.
With locks, it goes on without the catalogue's if that record is damaged, since nobody else can get it either.

**Test.** `test_flipped_catalogue_lock_blocks_backups`, for one bit and for three, with locks and without.

**Cost.** None for a sound catalogue.
