# killed-restores-note-repeats-epochs

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A restore in a folder of backups was killed, its mark was deleted, and it was run again. The note that it left then counted as complete, and a later backup was restored there to used epochs with no `--above`.

**Cause.** Only the mark said that copies were merely restored in that place. A missing mark passed for one of a region in use.

**Fix.** A note that a restore makes says so itself, and counts only once a mark shows that a region was used beside it. A restore that finds such a note and no mark leaves a mark that says the same. The proposal was only to move the flag, but the second run's own mark would then have looked like use.

**Test.** `test_killed_restores_note_repeats_epochs`, with a kill at each sync and with none.

**Cost.** None. The note has the same length, and an earlier release takes one with the flag for a copy, which is safe.
