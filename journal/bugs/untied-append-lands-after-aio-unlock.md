# untied-append-lands-after-aio-unlock

State: partly fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** Inside `async with aio.lock`, a blocking append to another stripe ended `unknown`. The unlock succeeded, and the row landed during the next owner's hold. The release has it too. A tied row does not.

**Cause.** A release waits for its own thread's writes, and asyncio unlocks on a task. A guard that another thread unlocks does the same.

**Fix.** asyncio's unlock follows the stripes on which the loop's thread has writes under way. `test_untied_append_lands_after_aio_unlock` shows that.

**What is left.** A guard that another thread unlocks, and a loop whose order another task's call has ended meanwhile. Making such an unlock wait for all of the life's writes would bring back [unlock-on-dead-stripe-stops-others](unlock-on-dead-stripe-stops-others.md) for every asyncio program.
The next thing to try is to hand a row in doubt to the ties of its caller's guards, which needs a caller to know its guards, and not only to count them.

**Test.** `Bystanders.UntiedAppendLandsAfterAioUnlock`, an expected failure.
