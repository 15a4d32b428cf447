# busy-limited-dataset-starves-distant-reader

State: fixed.

Found by a model that tested the fixes of datasets and followers. The fix of [steady-rows-starve-distant-follower](steady-rows-starve-distant-follower.md) misses it.

**How it showed.** A dataset that was kept to 0.1, 1 or 4 MB got about 4.5 MB a second, in batches of 5,000 rows. A follower 20 ms from the server got no update and no `truncated` in 13 s, in seven runs of seven. With a limit of 64 MB, or none, it got 15 or 16 updates.

**Cause.** An overtaken follower called `first_row_from`, whose `seek` read the head's block. That block was dropped before the read arrived. So `at_one_moment` went round until its timeout, which `try_slow_work` swallows.

**Fix.** If the follower's row was dropped and the rows that are kept span no restore's gap, it goes on at `heads.first_row`, as `bounds()` would tell it, and reads no block. The finder's follower now gets 6 updates and 14 truncations in 13 s.

**Test.** `test_busy_limited_dataset_starves_distant_reader`. It appends rows of 500 KB. Single rows of 40 KB did not show the bug, probably because they stay in the log.

**Cost.** None. While the rows that are kept span a restore's gap, the block is still read, but a busy dataset soon drops past that gap.
