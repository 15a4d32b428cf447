# killed-backup-leaves-empty-file

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** A backup that was killed as it took its name left an empty file there, and the retry was refused.

**Cause.** The first fix of [backup-needs-hard-links](backup-needs-hard-links.md) claimed the name on every file system.

**Fix.** It does so only where `link` fails.

**Test.** `test_killed_backup_leaves_empty_file`.

**Cost.** Without hard links that moment remains.
