# another-region-frees-deposed-leader

State: fixed.

**Who found it.** A model that tested the fixes of fences and `run`.

**How it showed.** A callback had dropped a deposed leader's guard. The leader's thread wrote a line to a log in another region, and its next row in the first landed behind its successor's, with no error.

**Cause.** A thread had one flag for "has work of its own". Each region kept only its own strays from setting it. In asyncio, a lock of any region also freed a task's ended bare locks.

**Fix.** A thread now notes how many guards had been dropped when it showed such work, and is spared only by later drops. A lock frees only the bare locks of its own region.

**Test.** `test_another_region_frees_deposed_leader`, and `test_watchers_unlock_frees_leader_task` for a task.

**Cost.** None.

**What is left.** By reading, a second drop through the same table counts for both, so it spares a stray that has worked on another region in between.
