# cancelled-block-keeps-lock

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** An `async with aio.lock` block was cancelled while it awaited `to_thread(guard.write, ...)`. It ended with `RuntimeError`, and kept the lock.

**Cause.** The thread was still using the guard, so the unlock refused to touch it, and nothing tried again.

**Fix.** The block's exit waits for that call, through further cancellations, and then unlocks.

**Test.** `test_cancelled_block_keeps_lock`.

**Cost.** The exit takes as long as that call.
