# killed-standby-never-swept

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** A standby was killed one request into `lock()`. Its life stayed unswept for the leader's whole term, and the idle leader sent ten times as many requests.

**Cause.** The slots of a dash's winner and of its dead loser are alike, so the sweep waited for the record to move.

**Fix.** Only the winner knows, so it says so. While a death is unswept, each peer writes a sign into the claim of every domain that it has held for half a turn without a record: this seat is inside this epoch.
That stays true for ever, so a late write cannot mislead, and an overwritten one is written again. A census then leaves out the other seats. A repair ignores the sign.

**Test.** `Sweep.KilledStandbyNeverSwept`, and `test_killed_standby_never_swept` on real processes. `Sweep.TellsOfTheDeathOfAHolderThatHasVouchedForItself` and the model's `WITNESS` check that it hides no death.

**Cost.** One spare bit of the claim. A word for each long hold, once a death has been unswept for a turn. A paused holder cannot vouch, so then the mark still waits.

Not built: have every dash that becomes a guard write its record. That adds a write to each idle acquire, and loses the shortcuts of a prompt release, to mend a case that is rare.
