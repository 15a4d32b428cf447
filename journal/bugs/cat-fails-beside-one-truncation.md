# cat-fails-beside-one-truncation

State: fixed.

Found by the model that planned the round of fixes, after `test_compactor_stuck_after_operators_truncate` had failed in a full run.

**How it showed.** About one `fablock cat` in 2,000 beside a consumer's truncations printed nothing and exited with 75.

**Cause.** A read with no start was tried again only in a column with retention.

**Wrong guesses.** The report guessed that `cat`'s first read came back empty and its second named the old head. It was the first read that failed, and `cat` itself needed no change.

**Fix.** See [read-with-no-start-is-truncated](read-with-no-start-is-truncated.md). The compactor's test is as it was.

**Test.** `test_cat_fails_beside_one_truncation`.

**Cost.** None.
