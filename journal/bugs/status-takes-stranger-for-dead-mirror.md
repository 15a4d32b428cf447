# status-takes-stranger-for-dead-mirror

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** A mirror was moved, its old address went to another region, and the moved mirror died. With the old URL, `status` showed three sound mirrors, and `fablock_mirror_up` was 1 for each.

**Cause.** The commands took whichever server answered for the mirror, although the answer has its region, stripe and number.

**Fix.** The URL is taken to mean the region that most of its addresses answer for. In a tie it means the one whose servers know more of those addresses. A server of another region or stripe counts
as unreachable, with a remark that says what it is, and the move is then followed as usual. Answers are also sorted by the mirrors' own numbers, since one mirror that had moved to another's old
address could hide that one in the same way.

**Test.** `test_status_takes_stranger_for_dead_mirror` in `tests/bugs/test_taken_ports.py`, for both kinds.

**Cost.** None.
