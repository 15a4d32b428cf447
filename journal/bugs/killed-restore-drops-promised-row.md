# killed-restore-drops-promised-row

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Writers died just after committing a row for two columns. A restore was killed, and the next took that row out of both.

**Cause.** The restore erased the decider's free space, and with it the list of promises, while the record still said *promising* and the followers'
records lacked the row.

**Fix.** Delivering, ending the phases and erasing are three passes over all domains, with a sync after each. My first order, with the erasing last of
all, failed this bug's own case in a worse way: [the note on restores that are cut short](../restore-again.md) tells how.

**Test.** `Restore/CutShort.KilledRestoreLosesNothingInsideAnyWrite`, in the story `CrashedWriters`.
