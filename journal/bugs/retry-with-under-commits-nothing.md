# retry-with-under-commits-nothing

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** A loop repeated `job.under(leader).commit()` after a refusal, and got a receipt for nothing.

**Cause.** The fix of [retried-transaction-commits-nothing](retried-transaction-commits-nothing.md) counted `under` as a step.

**Fix.** It counts only steps that change something.

**Test.** `test_retried_transaction_commits_nothing`.

**Cost.** None.
