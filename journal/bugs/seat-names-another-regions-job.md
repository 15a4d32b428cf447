# seat-names-another-regions-job

State: fixed.

Found by a model that fixed the bugs of hosts and processes.

**How it showed.** A user who could write one region put the numbers of somebody's `fablock run` in another region into a seat. That user's next peer of the first region killed the command.

**Cause.** A job's mark was those very numbers, and said nothing of its table.

**Fix.** The mark is 62 bits of a SHA-256 of the table's id, the kernel and the keeper. A revoker computes it from the table that it is in, so a forger would need a second preimage. XXH3 would not do: it can be inverted, and the forger chooses the id.
The front's number has left the mark, since the fencer on `direct` never knew it. That fencer reads the id from the header. At first it did so as an observer, which fails once the file has been replaced, so a
host stopped answering a forced format. A test under the thread sanitizer showed that, and `Direct.AHostAnswersEvenOnceItHasFoundItsFileGone` now does.

Binding the mark to the file's identity was considered. A served region has none that its clients know, and a restored backup must still end the jobs of the region that it replaces.

**Test.** `Suspects.SeatNamesAnotherRegionsJob`, which also asks that the job's own table still ends it.

**Cost.** The mark differs from the last release's, so a peer cannot find the command of an older `run` whose keeper has died. A user who may read the second region, and write the first, can still give the first the same id, as a copy of the file has.
