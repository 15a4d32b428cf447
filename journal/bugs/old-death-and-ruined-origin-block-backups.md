# old-death-and-ruined-origin-block-backups

State: partly fixed.

Found by a model that tested the fix of [ruined-name-blocks-every-backup](ruined-name-blocks-every-backup.md), which left it.

**How it showed.** The holder of a domain with no rows was killed. Five later owners wrote to it and marked it clean. Then two bits of its origin were flipped. Every backup failed with "its last writer did not finish", which was false.

**Cause.** `Copier::copy_damaged()` refuses a lost origin if the record has `Cargo::kCutShort`. Plain locks, writes and `mark_clean` leave that set, so one death in the domain's whole history is enough.

**Fix.** The origin matters only for the frame at the record's tail. A header's checksum covers its position, so the backup searches the extent for that frame, and takes the origin from where it lies. If there is none, any origin will do.
It also no longer repairs a domain whose entry it has only guessed at.

**What else was weighed.** To ask for the dirty flag as well would be wrong, since an owner can mark a column clean without adopting a dead writer's row.

**Tests.** `test_old_death_and_ruined_origin_block_backups`, `test_ruined_name_blocks_every_backup` with a dead writer, and `test_ruined_origin_halves_row_in_backup`.

**Cost.** Such a domain's extent is read a few more times.

**What is left.** If an entry and the domain's own copy of its extent are both lost, nothing says where the domain lies, and the backup fails. `test_ruined_name_and_extent_block_backups` is the expected failure.
