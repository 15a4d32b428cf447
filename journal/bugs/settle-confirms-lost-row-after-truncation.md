# settle-confirms-lost-row-after-truncation

State: fixed.

**Who found it.** A model that tested the core with a record.

**How it showed.** A loss of power kept a column's record and not its last row. The restore named the damage, and a consumer read around it and truncated. `settle` then said that the row was committed, where it had said `corrupt` or no.

**Cause.** Once a row is erased, `settle` goes by the log of cuts. A restore marked that log as incomplete if it withdrew a row, but not if it left one damaged.

**Fix.** It does so for both.

**Test.** `test_settle_confirms_lost_row_after_truncation`.

**Cost.** After such a restore, every earlier token of that column gives `truncated` once its row is dropped, the intact ones too.

**What is left.** Behind an `append_all`, `settle` says no before the truncation, where the manual says `corrupt`. That answer is true, since the row is lost.
