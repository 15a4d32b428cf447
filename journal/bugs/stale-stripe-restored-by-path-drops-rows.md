# stale-stripe-restored-by-path-drops-rows

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** One file served two stripes, and one was moved away. A long-lived writer committed 20 rows to both. A restore of the first file by its path took its stale stripe for the live one, and took those rows out.

**Cause.** Only revocations showed that a stripe had left, and no life had ended since the move.

**Fix.** Before a server confirms a write, it looks whether every other stripe's server holds its lock on the same file, at most once in 5 ms. It notes an absent one in the file's first page, and a restore by path is refused while any such note stands. Demanding that one process had served all the stripes would have been simpler, but it refuses the manual's own layout of one process for each stripe. Comparing the counts of starts misses a move during which the other server kept running.

**Test.** `test_stale_stripe_restored_by_path_drops_rows`, for either stripe.

**Cost.** One `fcntl` for each other stripe in each 5 ms of writing, and one synced word when the answer changes. A stripe whose server was merely down during another's last write looks the same, so that file is restored through its URL.

**What is left.** A reader's lock on the whole file hides the absence. The revocations still tell then, as before.
