# revoked-lock-all-outwaits-cut

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** A peer that was cut off from a stripe was revoked, and its `lock_all`, `append_all` and creations went on waiting while the cut lasted.

**Cause.** The fix of [cut-off-call-keeps-healthy-lock](cut-off-call-keeps-healthy-lock.md) had them wait with no lock, in a loop that looked only at the stripe and the deadline.

**Fix.** It looks at the life too.

**Test.** `LostStripe.RevokedLockAllOutwaitsCut`.

**Cost.** None.
