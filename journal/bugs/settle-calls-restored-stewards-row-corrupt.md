# settle-calls-restored-stewards-row-corrupt

State: fixed.

Found by a model that checked a record of clients' requests under load and faults.

**How it showed.** An append that was with a steward ended as `unknown`. The operator went back to an earlier backup, and `settle` failed with `corrupt` in a sound column.

**Cause.** The search started at the token's position, which now lay inside the restore's gap. [An earlier fix](settle-calls-restored-column-corrupt.md) had mended this only for the tokens of rows
that took the lock.

**Fix.** All three kinds of token now ask `never_started_a_row()` before they call a place damaged. For a steward's row the search then starts at the head. For an offered row it ends, since no hold
goes on past a gap. That last form was found by reading, and has no test of its own.

**Test.** `test_settle_calls_restored_stewards_row_corrupt`.

**Cost.** One more read when a verdict is lost. After such a restore the search reads all of the column's headers.
