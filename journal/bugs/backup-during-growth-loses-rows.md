# backup-during-growth-loses-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `backup --no-locks` ran while a column grew, and the grower died just after the move. The backup succeeded with none of the column's rows.

**Cause.** The rows were copied from the old extent, and the catalogue later, with the new one. The only check was that the root's version had not
changed. It is odd for the whole of a change, and stays so if the changer dies.

**Fix.** After the catalogue is copied, both it and the copy are listed, and must have just the domains that were copied, at the same extents. That
covers a deletion or creation that dies halfway too. Refusing an odd version would have been simpler, and would block every such backup after any crash.

**Test.** `UnlockedBackup.BackupDuringGrowthLosesRows` kills the grower at each step after its copy.

**Cost.** Two more listings a try. In a backup with locks they lie inside the pause.
