# settle-confirms-row-that-restore-left-damaged

State: fixed.

**Who found it.** A model that emulated losses of power left it as a lead, and a model that fixed losses showed it.

**How it showed.** A page in the middle of a long row was lost. The restore named the damage, and no reader could get the row. `settle` said that it was committed, so its writer would not have sent it again.

**Cause.** `settle` went by the row's header alone.

**Fix.** In a region that has been restored it reads the whole row, and fails with `corrupt` if that is damaged, as it did for a damaged header. A row before the head is exempt, since an erasure may have begun anywhere in it.

**Test.** `test_settle_confirms_row_that_restore_left_damaged`.

**A sibling lead that did not repeat.** `sources()` was once seen to show nothing for a source that still opened at its old offset. `PowerLoss.LeavesNoSourceThatOpensAtAnOffsetWhichIsNotListed` finds no such state in 150 losses of power. By reading, it comes about if the page of names is lost and that of the records is not: the restore then lists the source under its stand-in name. That page is synced, which the first emulation did not know.

**Cost.** After a restore, `settle` reads the row. A token names only the first row of a submission, and one column's part, so damage to the others does not change the answer.
