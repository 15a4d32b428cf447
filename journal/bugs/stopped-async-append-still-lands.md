# stopped-async-append-still-lands

State: open.

Found by a model that tried to break the fixes.

**How it showed.** A `Stop` ended `aio.append` with `Pending`, which carries no token and no submission, and the row then landed. The manual says that only `UnknownOutcome` leaves that open.

**Cause.** [Stops now end asyncio's waits](stop-misses-asyncio-waits.md). `aio.append` is a submit and a wait, and only the wait ends.

**Not fixed yet.** The row should be withdrawn if it is still queued, as a blocking append's is, and otherwise end with its token. `Submitter::cancel` does the first half. Meanwhile use `aio.submit` under a `Stop`, and keep the submission.

**Test.** `test_stopped_async_append_still_lands`, an expected failure.
