# killed-restore-calls-uncommitted-rows-lost

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** By path, writers were killed in their commits, and then the restore was killed. The next restore named their rows as losses, and exited with 65. An unbroken one takes such rows out at no loss.

**Cause.** A row past a tail is known to be uncommitted only if the file has every write. A restore's first step removes the stamp that shows this.

**Fix.** That step also stores what it has found, in a spare word of the stamp. The word names the file, so it does not hold for a copy. It needs no boot id, since the restore has synced the file by then.

**Test.** `test_killed_restore_calls_uncommitted_rows_lost`, which kills the restore at each sync. A copy must still be refused.

**Cost.** One word of the file's first page. Where it is 0, a restore does as before.
