# timed-out-awaits-use-up-descriptors

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** During an outage of the word server, a program bounded 1,300 appends with `wait_for`. Each that timed out kept a descriptor. The peer could then not reconnect, and every queued row was lost.

**Cause.** A listener was dropped with its last waiting task, and the next await made a new one. But the rows on their way still held the old one's queue of receipts, and so its descriptor.

**Fix.** A listener lasts until every receipt that it asked for has come, so one serves the whole outage. See [asyncio-callers.md](../asyncio-callers.md).

**Test.** `test_timed_out_awaits_use_up_descriptors` in `tests/bugs/test_asyncio.py`.

**Cost.** None.
