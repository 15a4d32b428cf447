# retried-transaction-commits-nothing

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A transaction was refused with `column_full`. The program grew the column and called `commit()` again. That gave a receipt, and stored nothing.

**Cause.** A commit empties the transaction whatever its outcome, and an empty transaction commits.

**Fix.** An empty commit that follows a failed one gives `invalid_argument`, and says to add the steps again. C builds its transaction anew in each call.

**Test.** `test_retried_transaction_commits_nothing`.

**Cost.** None.

**What else was weighed.** Keeping the steps after a refusal would make the retry work. But the released header says that a commit leaves the transaction empty, so a program that adds its steps again would have had each twice.

**The attempt to break it.** It found [a way round the guard](retry-with-under-commits-nothing.md).
