# append-all-passes-waiting-append

State: fixed.

**Who found it.** A model that tested the fixes of Python and fences.

**How it showed.** A server stalled while one thread's `append` was on its way to a steward. Another thread's later `append_all` landed first. By path the same happened when Python's main thread waited in the `append` and got a signal.

**Cause.** `append_all` waited only for the jobs that had outlived their calls. It left the order of the rest to the lock's queue, but a row is not in that while it goes to a steward, or waits behind another append. And at a signal an append kept its place only for later jobs, which an `append_all` does not have.

**Fix.** Each column counts all of its unfinished jobs, and `append_all` waits for those that came before it. A job that it waits for keeps its place through a signal. The opposite case stays open, as [later-row-passes-append-all](later-row-passes-append-all.md).

**Tests.** `Order.AppendAllPassesWaitingAppend` and `Order.AppendAllPassesAppendAtASignal`, which both fail without the fix.

**Cost.** Not measured. Each job changes one more counter, and an `append_all` joins the locks' queues only once the earlier appends have ended.
