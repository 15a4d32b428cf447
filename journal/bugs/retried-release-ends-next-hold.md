# retried-release-ends-next-hold

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** After a server's pause of 4 s, 3 to 10 of 24 new holds held nothing, and their rows were dropped.

**Cause.** A release that had timed out was tried again. The next hold had taken the line and was the same to the bit, so the retry cleared it.

**Fix.** A line now has the time of its hold, so no two of one life are alike.

**Test.** `RetainedDataset.RetriedReleaseEndsNextHold`.

**Cost.** None was measured.
