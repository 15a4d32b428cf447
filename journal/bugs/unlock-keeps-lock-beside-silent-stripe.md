# unlock-keeps-lock-beside-silent-stripe

State: fixed.

Found by a model that tried to break the fixes of fences.

**How it showed.** A leader had one row with the steward of a silent stripe. Every guard that it locked afterwards, on a healthy stripe, failed its unlock and kept its domain.

**Cause.** It came with the fix of [row-outlives-failed-unlock](row-outlives-failed-unlock.md), whose unlock waited for all of the life's bound rows, and not only for its own.

**Fix.** Rows that set out together note the newest guard that binds any of them. A later guard's unlock does not wait for them.

**Test.** `FailedUnlock.UnlockKeepsLockBesideSilentStripe`.

**Cost.** One more look at each bound row's fence.
