# library-doubles-submitted-row

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** A worker lost its lease in a commit that never landed. Later it was paused with many rows at a steward, and another program used its seat, so their verdicts were gone. One `submit`
had one receipt, and its row was in the column twice.

**Cause.** A visit noted the column's new tail before its release, and kept it when the release failed. The next run that went to a steward took that tail as the place from which to search for it. The
search began past the row, found nothing, and the row was sent again.

**Fix.** A visit notes the tail only once its commit has succeeded. Reading the other writers of that field showed the same mistake in the mailboxes: on memory they noted the tail of a record that a
neighbour might not have flushed yet. They now note it only over a network. That second form was never seen in a run.

**Test.** `LibraryDoublesSubmittedRow`, in the suite `LostVerdicts`, revokes the sender at every step of its first try.

**Cost.** The search for a row whose verdict is lost may start earlier in the column.
