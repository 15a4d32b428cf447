# two-moves-leave-leader-without-steward

State: fixed.

**Found by** a model that recorded the core under faults.

**How it showed.** After the other two mirrors had moved, a killed steward never came back.

**Cause.** Its URL was that of its server's start, and an open needs two of the three addresses.

**Fix.** That of [restarted-steward-serves-another-region](restarted-steward-serves-another-region.md).

**Test.** `test_two_moves_leave_leader_without_steward` in `tests/bugs/test_old_addresses.py`.

**Cost.** None.
