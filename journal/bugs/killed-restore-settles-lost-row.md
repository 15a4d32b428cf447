# killed-restore-settles-lost-row

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** The restore of a backup was killed and run again. A token for a row that the backup lacked gave `corrupt`, and after a truncation
`committed`.

**Cause.** The tail jumped before the cut was logged. The second restore logged its cut at the new tail, so the lost positions lay before every cut.

**Fix.** Every cut is logged, and synced, in the pass before any tail moves. See [the note on restores that are cut short](../restore-again.md).

**Test.** `Restore/CutShort.KilledRestoreLosesNothingInsideAnyWrite`, in the story `OlderStripe`, which settles four tokens before and after a
truncation.
