# cut-commit-stops-other-stripes

State: fixed.

Found by the model that fixed the deadlines.

**How it showed.** A stripe fell silent in the middle of an `append_all` to it and to a healthy one. The call gave up, and that peer's calls on the healthy
stripe then timed out until the other was back.

**Cause.** The healthy column's release must not overtake the commit. It is held back on a stream that all the peer's threads share.

**Fix.** Nothing is held back there any more: a call waits before it stores, and a release that cannot start is owed. My earlier idea, a queue for held-back writes, is among the options in [One silent stripe](../silent-stripes.md).
The commit's own locks, and the catalogue's if it had that, must stay taken while it may still land.

**Test.** `SilentCall.CutCommitStopsOtherStripes`, and the `Bystanders` suite.

**Cost.** The next owners finish such a commit, where it used to land whole.
