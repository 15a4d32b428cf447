# damaged-verdict-looks-like-none

State: fixed.

Found by the model that rewrote how tokens settle.

**How it showed.** An offered row was committed, its sender died and the rows were dropped. With both words of its verdict spoilt, the token settled as not committed.

**Cause.** Each word could be checked only against its parcel's name, so garbage looked like another parcel's verdict.

**Fix.** A seal has the position, 20 bits of a hash of the intent, and 12 bits that check those. A damaged seal among a seat's verdicts turns a no into `truncated`. A seal that matches the intent beside it
is judged by the intent's 32 bits, so the shorter check counts only for the few that stand alone. Mailboxes must now start blank: they are discarded when they are placed, and by the migration.

Blank mailboxes then failed `DamagedVerdicts.NeverMakeARowLandTwice`. It zeroes a verdict under a live sender, and had passed only because the slot began with garbage, which a sparse file's does not.
So a row could land twice. A sender that finds its slot blank at the end of a hold now looks in the column before it sends the row again.

Checking the two words against each other would need no bits. But a holder that dies leaves a new intent beside an old seal, and that would pass for damage.

That left a zeroed verdict, which was exactly what a parcel that was never seen leaves. We had thought that the holder could not write every slot first, since it may die. But it can do so before it
*says* that it serves, and no parcel is sent until then. So a seat now *rules* its slots once, with the verdict of no parcel, and records that beside the anchor of its farewells. A blank word in a ruled slot is damage:
it turns a no into `truncated`, and a successor that meets one leaves a gap in the log of kept verdicts.

| Option | Verdict |
|---|---|
| Rule all slots when the mailboxes are placed | Needs no record of it. But it writes 4 MiB for each stripe of 64 seats, and again in each restore and migration |
| Rule blank slots in every life | Would cover up the damage |
| Record it in the holder's own, unused slot | That shares a line with the slots that it speaks for |

**Test.** `DeadSendersVerdicts.DamagedVerdictLooksLikeNone`, `ThatAreZeroedLookLikeNone` and `ThatAreZeroedStayInDoubtOnceTheSlotIsUsedAgain`.

**Cost.** One more hash for each verdict. A life's first serving hold on a stripe reads one more line. A seat's first also writes its slots: 1 KiB on memory and 64 KiB over a network, with 64 seats. Damage to one slot leaves that
seat's uncommitted tokens unsettled once their rows are gone, until the slot is used again. The search after a blank slot [slowed `submit`](blank-slots-slow-submit.md) until slots were ruled.

**What is left** is the strength of the checks. Garbage passes for a seal once in 4,096 times. An intent with no seal is missed if more than a bit of it is spoilt, unless it is zeroed. Zeros over both a slot and its holder's ruling are missed if another
holder's ruling stands.
