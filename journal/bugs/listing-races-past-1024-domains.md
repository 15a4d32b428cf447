# listing-races-past-1024-domains

State: fixed.

Found by the model that planned the round of fixes.

**How it showed.** With 4,096 columns, `ls --long` and `metrics` crashed, hung, or printed one column's bounds under another's name. With 1,000 they were right.

**Cause.** `read_contents` appended to one vector from all the threads of `in_batches`. A batch has 1,024 domains, and no test had a second batch, so no test had a second thread.

**Fix.** Each batch fills its own places in a vector of the final size. The other callers of `in_batches` were read for the same mistake: `check` takes a mutex, and `status` fills places as this now does. The report also blamed the shared `RefusalReader`, but that changes only atomics.

**Test.** `test_listing_races_past_1024_domains` compares both commands with the library at 4,096 columns.

**Cost.** None.
