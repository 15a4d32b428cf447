# append-with-no-time-left-its-lock

State: fixed.

**How it showed.** An `append` with no time, to a column that only a steward held, failed with `timeout` 35 times in 40. A `lock` with no time always got it.

**Cause.** The append got the lock too. But it had met a holder, so it handed the lock to the task that serves other peers, and then withdrew its row for want of time.

**Fix.** A caller whose deadline has passed commits its own row, and serves nobody.

**Test.** `SendersOffice.AnAppendWithNoTimeCommitsOnceTheStewardHasLetGo`.
