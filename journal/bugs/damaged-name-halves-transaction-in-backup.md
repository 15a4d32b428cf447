# damaged-name-halves-transaction-in-backup

State: fixed.

Found by a model that tested an attempt at [damaged-name-blocks-every-backup](damaged-name-blocks-every-backup.md), which brought it in.

**How it showed.** A writer was killed in a commit to two domains, and one bit of the second's name was flipped. The backup and its restore succeeded and named nothing, but only one domain had the transaction.

**Cause.** A backup works out each domain's outcome, and then leaves the promises out. The damaged domain was copied raw, so it still needed the promise that its decider's copy no longer made.

**Fix.** That attempt was undone. The [next one](damaged-name-blocks-every-backup.md) works out the damaged domain's outcome too.

**Test.** `test_damaged_name_halves_transaction_in_backup`. It needs a kill inside a commit, so without the fix it fails only by luck.

**A lead.** A domain whose *record* is damaged is still copied raw, and by the code could lose a promise in the same way. That was not tried.
