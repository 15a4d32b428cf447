# lock-forgets-deadline-after-repair

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A waiter repaired a dead holder's domain, granted it to the waiter ahead, and waited on. The server was then paused,
and `lock()` returned only when the server did, long after its deadline.

**Cause.** The deadline is ambient, and `~ScopedDeadline` set it to "never" instead of to what it had been. The repair's own scope so
erased the call's.

**Fix.** A scope restores the deadline that it found, and only ever shortens it. That alone would have been a new bug: some work relied
on the reset, or on replacing a shorter deadline with a longer one, and a timeout there ends the life. All 33 scopes were read. Four places now
use `OwnDeadline`, which ignores the caller's: the release of a failing call, a submit's commit, the entry of a guard's call, and the
erasing that goes on after an unlock. The last had no scope at all, and was unbounded only because its first `acquire` erased the unlock's 2 s.

**Tests.** `Deadlines.LockForgetsDeadlineAfterRepair`, and `Deadlines.AnInnerOneOnlyShortens...` for the rule.

**Cost.** One more virtual call for each scope. Calls that set no deadline at all are not helped; they have their own entries.
