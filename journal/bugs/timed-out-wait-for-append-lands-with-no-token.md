# timed-out-wait-for-append-lands-with-no-token

State: not changed. A fix was built and undone.

**Who found it.** A model that checked the manual against the programs.

**How it showed.** `asyncio.wait_for(aio.append(column, row), 0.2)` timed out behind a holder, and the row landed later. A loop that tries again doubles it. The manual has always said that a cancelled append may still be committed.

**Cause.** The cancellation ends only the wait. The `TimeoutError` is asyncio's own, so it cannot carry a token.

**What was tried.** A cancellation took back a row that was still queued, as a `Stop` does. That worked, and the retry no longer doubled the row. But `test_timed_out_awaits_use_up_descriptors` and `test_the_loop_runs_while_receipts_are_awaited` failed. The first is a released program that bounds each append with `wait_for`, goes on after a timeout, and flushes at the end. With the change it lost every row of an outage, and its flush succeeded.

**Why it stays.** The two programs make the same calls up to the cancellation, and want opposite things. A row that has been sent cannot be taken back in any case, so the retrying loop would still have been wrong, only less often. A program that must know uses a `Stop`, or awaits the submission of `aio.submit`, which it can await again.
