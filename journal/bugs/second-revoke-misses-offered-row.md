# second-revoke-misses-offered-row

State: fixed.

Found by a model that followed up earlier leads.

**How it showed.** `revoke` said that a paused holder might still commit an offered row, and to run it again. The second run exited with 0,
and the row landed afterwards.

**Cause.** The program had rejoined. `revoke` waited only for the mailboxes of the life that it had just ended, and could name no life that
had ended before.

**Fix.** It waits for all unswept lives of the victim's seat, and of any other seat in which the program may have sat. An ended life can be
named for as long as a row of its own may land.

**Test.** `test_second_revoke_misses_offered_row`, until [offers were deleted](../no-offers.md).

**Cost.** A seat remembers only its last occupant. So `revoke` may also wait for a row that an unknown earlier one offered to a paused
holder.
