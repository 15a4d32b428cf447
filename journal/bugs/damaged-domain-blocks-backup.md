# damaged-domain-blocks-backup

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** One bit flipped in one column's head, and no backup of the region succeeded any more.

**Cause.** Any `corrupt` ended the whole backup.

**Fix.** A domain that reads as damaged twice is copied whole: its extent, its redo area and its lines as they are. One whose lock is damaged is copied with none. The
restore then mends or names it as it would the original.

**Test.** `test_damaged_domain_blocks_backup`, for the head and the record, with locks and without.

**Cost.** The backup itself does not name the damage; `check` and the restore do. Damage to the catalogue still ends a backup.
