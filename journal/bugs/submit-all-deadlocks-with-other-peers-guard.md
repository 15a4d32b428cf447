# submit-all-deadlocks-with-other-peers-guard

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** One peer held a column and appended to a second, while another peer's `submit_all` wanted both. Both columns stood still for 10 s.

**Cause.** The submitter held the first column while it waited for the other, and gave way only to waiters of its own peer.

**Fix.** It now always gives way once one column has kept it waiting for 50 ms or 32 round trips. It waits for that column alone, keeps it, and makes one try at each of the others. If that fails, it begins again in order, with twice the patience.

Heeding the bells of the held columns was not built. A caller that polls with `try_lock` leaves no lasting ring, and the read would have to be made inside another wait.

**Test.** `test_submit_all_deadlocks_with_other_peers_guard`.

**Cost.** If several of its columns all have long queues, the row queues for each several times, until its patience has grown to their length.
