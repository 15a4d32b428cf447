# loops-released-holds-pile-up

State: fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** Twenty tasks took and released held snapshots for 20 s, at 4 ms from a server. Another peer's `drop_before` gave `busy` for 16 s after the last release.

**Cause.** Since [held-snapshots-end-stops-event-loop](held-snapshots-end-stops-event-loop.md), a release no longer slows the takers. Each hold had a task that needed its own turn at the lock, and lost its place in the queue every second. Hundreds piled up, most with nothing left to clear.

**Fix.** Whoever has the lock, to place a hold or to clear one, clears all the ended holds of its life. A task that has been put off reads its line before each further try, and ends without the lock if its hold is gone. The tester's script now gives 0.5 s, which is its own step, with 20 tasks at 4 ms and with 40 at 1 ms.

**Test.** `RetainedDataset.LoopsReleasedHoldsPileUp` covers the clearing at a release. Only the tester's script has covered the rest.

**Cost.** Each release reads the holds once more. If a new hold clears an event loop's released one, the rows beyond `bytes` that it kept stay until the next write or release.
