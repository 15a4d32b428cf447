# probe-unfences-lost-blocks-work

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** A revoked leader, still inside its `aio.lock` block, asked with `try_lock` whether its office was vacant, and let go. A row from a thread that it started next landed under its successor.

**Cause.** The fix of [reelected-by-blocking-lock-stays-fenced](reelected-by-blocking-lock-stays-fenced.md) let any blocking win of the domain shed the fence, also from the lost block's own task.

**Fix.** Such a win sheds only the fence of a block that has ended.

**Test.** `test_probe_unfences_lost_blocks_work`, which fails without the fix.

**Cost.** A task that wins with a blocking lock while the lost block is still open is refused until it locks again. No tester has tried this fix.
