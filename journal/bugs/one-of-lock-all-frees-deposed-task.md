# one-of-lock-all-frees-deposed-task

State: fixed.

Found by a model that tested the later fixes of asyncio's fences.

**How it showed.** A task outlived a deposed `lock_all` of two domains, locked the lesser one, and had its rows land.

**Cause.** The fix of [reelected-leader-can-never-append](reelected-leader-can-never-append.md) shed a fence when any of its domains was won.

**Fix.** One block must win them all.

**Test.** `test_another_lock_does_not_free_a_deposed_leaders_task`.

**Cost.** None.
