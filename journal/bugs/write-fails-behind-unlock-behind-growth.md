# write-fails-behind-unlock-behind-growth

State: fixed. It came with the fix of [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md).

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** One thread grew a column for 4 s, a second's unlock waited for that, and a third's write gave up waiting for the unlock.

**Cause and fix.** Those of [stop-cancels-holders-last-write](stop-cancels-holders-last-write.md). The unlock also [returns after 2 s](handlers-unlock-waits-for-own-change.md) now.

**Test.** `FailedUnlock.HandlersUnlockWaitsForOwnChange` has that third write.

**Cost.** The write waits for up to 2 s.
