# flipped-catalogue-lock-blocks-backups

State: open.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** One flipped bit in the catalogue's root, or in the record of its lock, failed every backup, with locks and without.

**Cause.** The backup mends only the catalogue's entries.

**Fix.** None has been tried. It could read the root and that record through the restore's mending too. By path, `cp --sparse=always` still makes a copy before the restore.

**Test.** `test_flipped_catalogue_lock_blocks_backups`, an expected failure.
