# guards-row-outlives-failed-unlock

State: fixed.

Found by a model that tested stewards, tokens and leaders through mirrors.

**How it showed.** A leader's thread appended through a second guard while the network stalled. The leader unlocked, the standby read the column, and the row then landed and was confirmed.

**Cause.** The fix of [row-outlives-failed-unlock](row-outlives-failed-unlock.md) made an unlock wait for calls that take their own locks. A change through a guard only asked its fence once, and no unlock knew of it.

**Fix.** Appends, writes, transactions, truncations and growths through a guard all make one `GuardsChange`. Through a server, with another guard open, it waits for any unlock that has begun, and later unlocks wait for it.

**What failed.** The first design let the change last into its own unlock, as `commit_and_unlock` does. Two threads would then wait for each other. Ordering the guards by age ended that cycle, but reading found another, in which a failed change waited for an older guard's grant. Now a change always ends before its own guards are released, and such a commit goes ahead of its unlock.

**Tests.** `FailedUnlock.GuardsRowOutlivesFailedUnlock` fails without the fix. `FailedUnlock.TwoThreadsThatCommitAndUnlockBothEnd` is for the cycle.

**Cost.** It is paid only through servers, by a process with several guards open. One thread's unlock waits for the others' changes that are on their way, and their next ones wait for it. If that unlock fails, they are refused.
Sixteen threads that each lock, append and unlock at a round trip of 10 ms fell from 320-327 to 230-245 rounds a second. One thread stayed at 23. Those are three runs of 4 s in turn, on a crowded machine.

**The attempt to break it.** In 237 trials of 16 kinds of change nothing landed late, and mixed loads gave no deadlock. But within 14 minutes the tester found that it had missed [removals](removal-outlives-failed-unlock.md) and [second tables](second-tables-guard-row-outlives-unlock.md), and had brought [two](stop-cancels-holders-last-write.md) [failures](write-fails-behind-unlock-behind-growth.md), [a hang](handlers-unlock-waits-for-own-change.md) and [a wait](guards-append-spreads-outage-to-healthy-stripe.md). Our mistake was to reuse the rows' wait, which assumes a call that can withdraw.
