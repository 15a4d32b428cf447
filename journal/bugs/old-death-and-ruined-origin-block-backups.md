# old-death-and-ruined-origin-block-backups

State: open.

Found by a model that tested the fix of [ruined-name-blocks-every-backup](ruined-name-blocks-every-backup.md), which left it.

**How it showed.** The holder of a domain with no rows was killed. Five later owners wrote to it and marked it clean. Then two bits of its origin were flipped. Every backup failed with "its last writer did not finish", which was false.

**Cause.** `Copier::copy_damaged()` refuses a lost origin if the record has `Cargo::kCutShort`. Plain locks, writes and `mark_clean` leave that set, so one death in the domain's whole history is enough.

**A fix to try.** To ask for the dirty flag as well would be wrong, since an owner can mark a column clean without adopting a dead writer's row. Nor can the backup tell that a domain has no rows, which takes the origin.
It could search the extent for a frame at the record's tail, and go ahead if there is none. No attempt was made.

**Test.** `test_old_death_and_ruined_origin_block_backups` is an expected failure.
