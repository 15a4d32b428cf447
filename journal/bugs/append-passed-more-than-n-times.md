# append-passed-more-than-n-times

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** Among three peers, a blocking append behind holds of 20 ms was passed up to five times, and `lock` once.

**Cause.** A visitor watched a held column until four grants had passed, and only then announced itself.

**Fix.** An append announces itself as `lock` does, unless its core is crowded. There we tried six ways of queueing, and in most runs they cut the rate to between a half and a tenth, with waits of seconds: see [convoys.md](../convoys.md#an-append-in-the-queue).

A seventh, to queue only among few peers, fails from 8 peers on.

**The rest of the fix.** The queue was never the trouble. On a crowded core an append that had been overtaken went on to *serve*, so the others left the queue to offer, missed the hold, and queued again. Now an append always queues, and on a crowded
core it does not serve: see [convoys.md](../convoys.md#the-queue-was-not-the-trouble).

**Among long holds.** One that leaves the queue to offer its row, and is not served, starts at the back, at most twice. Among six peers that held for 120 ms, up to 11 grants passed it. On memory it now stays in the queue once a hold of over 20 ms has passed it, since such a holder will soon end any serving. The hold that it first met does not count, or a crowd behind one truncation would not be served. A limit of 1 ms worked too, but a holder that loses its core takes longer than that. With 32 appenders of one column on 4 cores of a busy machine, neither limit changed the rate beyond the noise. `LeavingTheQueue.AppendThatIsNotServedIsPassedMoreThanNTimes` shows that.

**What is left.** Among shorter holds it still leaves, and up to 15 grants pass it: `LeavingTheQueue.AppendAmongShortHoldsIsPassedMoreThanNTimes` is an expected failure. Through servers nothing has changed. A commit on a slow disk looks like a long hold there, so by reading, appenders would keep each other in the queue and the steward out.
A whole fix must make the offer before it leaves the queue, and withdraw only at the verdict. But a serving holder ends its hold for any waiter, so the slot would have to say that its waiter also offers. That changes the lock's protocol, and was not built.

**Test.** `Order.AppendPassedMoreThanNTimes` and `test_crowded_append_passed_more_than_n_times`.

**Cost.** None on idle cores. On crowded ones an append is about as fast as `lock`.

**A test of the fix for crowded cores.** A model that had not written it ran blocking appends from 4 to 60 processes, and none timed out. Beside 8 busy processes, 16 appenders made 17, 7 and 14 thousand rows a second, against 24, 29 and 18 before.
The machine's load was about 120, so that needs measuring on quiet cores.
