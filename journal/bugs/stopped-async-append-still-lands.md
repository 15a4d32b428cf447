# stopped-async-append-still-lands

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A `Stop` ended `aio.append` with `Pending`, which carries no token and no submission, and the row then landed. The manual says that only `UnknownOutcome` leaves that open.

**Cause.** [Stops now end asyncio's waits](stop-misses-asyncio-waits.md). `aio.append` is a submit and a wait, and only the wait ends.

**Fix.** It now ends as a blocking append does at its deadline. A queued row is taken out, and the call raises `Cancelled`. An offered one is never tried again, and ends as `UnknownOutcome` with its token. One that this peer is committing gets 50 ms, and then the same. No flush tells of either, since its caller has heard.

**Test.** `test_stopped_async_append_still_lands`. `test_stop_misses_asyncio_waits` used to expect `Pending` here, and now expects `Cancelled`.

**Cost.** None.

**A case that it spoils.** The case `stop-misses-asyncio-waits` stops an `aio.append` and then expects an `aio.flush` to wait, for the row that this bug left queued. It is now inconclusive. A copy that first submits a row for the flush
to wait for passes, with its control.
