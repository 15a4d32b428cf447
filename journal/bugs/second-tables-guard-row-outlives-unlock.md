# second-tables-guard-row-outlives-unlock

State: fixed.

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** As [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md), with the column's guard from a second `Table`.

**Cause.** The change was listed only in its own life.

**Fix.** It is listed in every life that binds it.

**Test.** `FailedUnlock.SecondTablesGuardRowOutlivesUnlock`.

**Cost.** The same as there. By reading, a second table's plain write that gives up on a silent server can still land late, since one life cannot follow another's writes. That is part of [the known issue about two tables](second-tables-row-lands-after-takeover.md).
