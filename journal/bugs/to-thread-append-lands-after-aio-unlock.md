# to-thread-append-lands-after-aio-unlock

State: fixed.

**Who found it.** A model that tested the fix of [untied-append-lands-after-aio-unlock](untied-append-lands-after-aio-unlock.md).

**How it showed.** Inside `async with aio.lock`, an append through `asyncio.to_thread`, or a child task's, ended `unknown` on a silent stripe. The block unlocked, and the row landed in the next owner's hold.

**Cause.** Such a caller notes its row with the block's keeper. An unlock reads the notes of those who have had the guard, and the keeper counted it only on its own list, which outlives the guard.

**Fix.** The keeper borrows the guard too.

**Test.** `test_untied_append_lands_after_aio_unlock`, as `to-thread` and `child`.

**Cost.** One more count for each block.
