# script-misses-exit-at-thaw

State: open.

Found by a model that looked for tests that fail by luck.

**How it showed.** `test_thaw_leaves_script_stopped` failed in 9 of 48 runs on crowded cores. `script` was running, its child was a zombie, and the job kept its lock until it was ended.

**Cause.** A freeze leaves `script` a SIGCHLD for its child's stop. If the child ends before `script` has read that, the kernel merges the two signals. `script` of util-linux 2.38 reaps only if the signal itself tells of an end, so it waits for ever.
It takes a command under `script` that ends while the job is frozen, or just as it thaws.

**What was considered.** No process may send another a SIGCHLD that tells of an end. Thawing `script` first leaves the same race with the signal for the child's continuing, and stops `su` for good. Killing a parent that is slow to reap would end sound jobs.

**Test.** `test_script_misses_exit_at_thaw`, an expected failure.
