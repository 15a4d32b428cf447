# unlock-forgets-append-that-times-out-meanwhile

State: fixed.

Found by a model that tested stewards, tokens and leaders through mirrors.

**How it showed.** An unlock had put its release off behind a stalled append. When that append reached its deadline, the lock was released with the commit still on the wire.

**Cause.** The unlock looked for commits in doubt only as it began. A call that gave up later moved its doubt to a list that nobody read again.

**Fix.** When a call that it waits for ends, the release takes up the commits and writes that have been noted since. A call that locks columns for itself notes its grants before it writes, which covers truncations, growths and `keep` too.

**A trap.** Taking up another guard's grant would let two put-off releases wait for each other for good. For a guard's change the release only follows its writes.

**Test.** `FailedUnlock.UnlockForgetsAppendThatTimesOutMeanwhile` fails without the fix.

**Cost.** The lock stays held until the silent stripe answers, as the manual had promised.

**The attempt to break it.** Nothing landed late under random stalls. The fix had brought [a needless wait](unlock-waits-for-second-tables-finished-calls.md).
