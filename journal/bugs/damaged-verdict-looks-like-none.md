# damaged-verdict-looks-like-none

State: partly fixed.

Found by the model that rewrote how tokens settle.

**How it showed.** An offered row was committed, its sender died and the rows were dropped. With both words of its verdict spoilt, the token settled as not committed.

**Cause.** Each word could be checked only against its parcel's name, so garbage looked like another parcel's verdict.

**Fix.** A seal has the position, 20 bits of a hash of the intent, and 12 bits that check those. A damaged seal among a seat's verdicts turns a no into `truncated`. A seal that matches the intent beside it
is judged by the intent's 32 bits, so the shorter check counts only for the few that stand alone. Mailboxes must now start blank: they are discarded when they are placed, and by the migration.

Blank mailboxes then failed `DamagedVerdicts.NeverMakeARowLandTwice`. It zeroes a verdict under a live sender, and had passed only because the slot began with garbage, which a sparse file's does not.
So a row could land twice. A sender that finds its slot blank at the end of a hold now looks in the column before it sends the row again.

Checking the two words against each other would need no bits. But a holder that dies leaves a new intent beside an old seal, and that would pass for damage.

**Test.** `DeadSendersVerdicts.DamagedVerdictLooksLikeNone`.

**Cost.** One more hash for each verdict. A parcel that a hold left untaken costs a lock and a search of the rows, if its slot had never been used. Damage to one slot leaves that seat's uncommitted tokens unsettled once their rows are gone, until the slot is used again.

**What is left.** Garbage passes for a seal once in 4,096 times. An intent with no seal is missed if more than a bit of it is spoilt. And once the rows are gone, a zeroed verdict is exactly what a parcel that was never seen leaves:
telling them apart needs every slot written before its first use, by the holder, who may die first. `DeadSendersVerdicts.ThatAreZeroedLookLikeNone` is an expected failure.
