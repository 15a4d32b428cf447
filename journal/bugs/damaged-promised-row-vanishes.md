# damaged-promised-row-vanishes

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer died after committing a row for two columns, and one bit of its header flipped in the column that had yet to move its tail. The row vanished from that column alone, and `check` said ok.

**Cause.** `committed_tail` found the decider through that header, and took an unreadable one for no row. It then skipped the delivered tail as well.

**Fix.** The delivered tail always counts. For a line that is not blank and is no header, it tries each one-bit mend for a hint of the decider, and in a column that was cut short it asks every domain whose record is promising. Only a decider's promise moves the tail, so a wrong hint harms nothing. The row then reads as `corrupt`. Failing for every unreadable line was no option: an ordinary torn draft leaves one.

A header that is wholly zeroed looks like no row, which is the usual case. So the owner who repairs a column that was cut short always asks every decider. A dead life makes no more promises,
so one search of the records serves a life until the revocations change. Writing a second hint with each row, in the record or the redo area, would have kept the search local, and cost every joint append a write for each column.
Until the repair, a reader with no lock sees the column end before such a row.

**Test.** `Promises.DamagedPromisedRowVanishes` and `Promises.APromisedRowWhoseHeaderIsZeroedBeforeItsDeliveryVanishes`.

**Cost.** A read with no lock fetches one more line, in the same batch. A stray line at the tail costs up to three more reads. A repair after a crash reads the revocations, and a life's first one after each revocation
reads all the records in one batch. That one waits for every stripe.
