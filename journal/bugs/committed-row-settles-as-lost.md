# committed-row-settles-as-lost

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A paused sender's verdicts were lost when another program used its seat, so it found its rows in their columns. Their receipts said committed, with epoch 0, and `settle` said of
their tokens that the rows were not committed.

**Cause.** The token of a row that is with a steward has no epoch. Settling gave back only a position, and the receipt took its epoch from that token.

**Fix.** Settling gives the row's own token, with the epoch from the verdict or from the row's header, and the dirty notice. A row does not record its notice, so without a verdict it gets the one that
the column has at the search. `settle` refuses a token with epoch 0, which only an earlier release gave out, where it used to answer no.

**Settling in turns.** The scene has 2,048 columns in doubt at once. Each had a task that asked the office to let its column go, and on a busy machine they took from 9 s to over 40 s, with or without
the fix. Now 31 settle at a time, and those behind one that has waited for a second go on without a turn.

**Test.** `LostVerdicts.CommittedRowSettlesAsLost`.

**Cost.** None.
