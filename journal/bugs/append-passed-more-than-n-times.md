# append-passed-more-than-n-times

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** Among three peers, a blocking append behind holds of 20 ms was passed up to five times, and `lock` once.

**Cause.** A visitor watched a held column until four grants had passed, and only then announced itself.

**Fix.** An append announces itself as `lock` does, unless its core is crowded. There we tried six ways of queueing, and in most runs they cut the rate to between a half and a tenth, with waits of seconds: see [convoys.md](../convoys.md#an-append-in-the-queue).

A seventh, to queue only among few peers, fails from 8 peers on.

**The rest of the fix.** The queue was never the trouble. On a crowded core an append that had been overtaken went on to *serve*, so the others left the queue to offer, missed the hold, and queued again. Now an append always queues, and on a crowded
core it does not serve: see [convoys.md](../convoys.md#the-queue-was-not-the-trouble).

**What is left.** One that leaves the queue to offer its row, and is not served, starts at the back, at most twice. `LeavingTheQueue.AppendThatIsNotServedIsPassedMoreThanNTimes` is an expected failure, in which up to 11 grants pass it among six peers.

**Test.** `Order.AppendPassedMoreThanNTimes` and `test_crowded_append_passed_more_than_n_times`.

**Cost.** None on idle cores. On crowded ones an append is about as fast as `lock`.

**A test of the fix for crowded cores.** A model that had not written it ran blocking appends from 4 to 60 processes, and none timed out. Beside 8 busy processes, 16 appenders made 17, 7 and 14 thousand rows a second, against 24, 29 and 18 before.
The machine's load was about 120, so that needs measuring on quiet cores.
