# lost-guards-row-settles-as-committed

State: fixed.

**Who found it.** A model that checked a record of the core on every back end.

**How it showed.** By path, a worker was paused past its lease just after a transaction on three columns had been decided. Its next `guard.append` ended as `unknown`, and its row was in no column. But `settle` said that it was committed, so the worker never sent it again.

**Cause.** The revocation stopped the transaction before the holdings of the other columns had their new tails. Their guards stayed usable, and on the shim a revoked life's stores do not fail. So the append made a token from the same epoch and the old tail, which named the transaction's row. `GuardsChange` let it by, on the belief that a change in an ended life fails by itself. It does, but only after it has made its token.

**Fix.** A draft and a transaction first ask whether their life has met its end. Any failure that can leave a tail behind either ends the life or gives up the guards, so that covers them all. The row is then `not_committed`, with `revoked`. The library's own commits give their grants back at a failure, and so make no second token.

**Test.** `TransactionCrash.LostGuardsRowSettlesAsCommitted` revokes the writer at every step, and then adds a row through each guard, by a draft and by a transaction. Without the fix it fails at step 241. The searches missed it because their clients drop a guard at its first error, and here the transaction can report success.

**Cost.** One read of a flag for each draft, commit and transaction.

**What else was weighed.** `Holding::call` could refuse every call of an ended life. But releases go through it too, and must still end their grants.
