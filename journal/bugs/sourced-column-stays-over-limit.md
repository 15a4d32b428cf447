# sourced-column-stays-over-limit

State: fixed.

**Who found it.** A model that followed up the other testers' leads.

**How it showed.** After a burst through sources and a steward, columns stayed at up to 1.27 times their limit until another row came.

**Cause.** A head may not pass rows whose offsets are not yet stored. The steward committed the run anyway, and did not finish the drop afterwards.

**Fix.** The run waits for the offsets. If they cannot be stored, the run goes to the lock, which drops the rows or words the error.

**Test.** `StewardsDrops.SourcedColumnStaysOverLimit`.

**Cost.** A burst through sources into a full column goes no faster than its offsets are stored. Each such task covers the waiting run and two more drops.
