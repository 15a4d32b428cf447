# append-passed-more-than-n-times

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** Among three peers, a blocking append behind holds of 20 ms was passed up to five times, and `lock` once.

**Cause.** A visitor watched a held column until four grants had passed, and only then announced itself.

**Fix.** An append announces itself as `lock` does, unless its core is crowded. There we tried six ways of queueing, and in most runs they cut the rate to between a half and a tenth, with waits of seconds: see [convoys.md](../convoys.md#an-append-in-the-queue).

A seventh, to queue only among few peers, fails from 8 peers on.

What is left: an append on a crowded core still lets about four more grants pass. One that leaves the queue to offer its row, and is not served, starts at the back, at most twice.

**Test.** `Order.AppendPassedMoreThanNTimes`. `test_crowded_append_passed_more_than_n_times` is an expected failure.

**Cost.** None on idle cores.
