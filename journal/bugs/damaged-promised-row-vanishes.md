# damaged-promised-row-vanishes

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer died after committing a row for two columns, and one bit of its header flipped in the column that had yet to move its tail. The row vanished from that column alone, and `check` said ok.

**Cause.** `committed_tail` found the decider through that header, and took an unreadable one for no row. It then skipped the delivered tail as well.

**Fix.** The delivered tail always counts. For a line that is not blank and is no header, it tries each one-bit mend for a hint of the decider, and in a column that was cut short it asks every domain whose record is promising. Only a decider's promise moves the tail, so a wrong hint harms nothing. The row then reads as `corrupt`. Failing for every unreadable line was no option: an ordinary torn draft leaves one.

A header that is wholly zeroed before its promise is delivered still looks like no row. Searching then would read every record for each column of each dead holder, unless a life shared one search among all the columns of one death, which was not built. Until the dead holder is reclaimed, a reader, or a restore, gets only the one-bit mend.

**Test.** `Promises.DamagedPromisedRowVanishes`. `Promises.APromisedRowWhoseHeaderIsZeroedBeforeItsDeliveryVanishes` shows what is left, as an expected failure.

**Cost.** A read with no lock fetches one more line, in the same batch. A stray line at the tail costs up to three more reads, and after a crash one batch of all the records.
