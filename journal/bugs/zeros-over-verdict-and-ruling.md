# zeros-over-verdict-and-ruling

State: fixed.

The README listed it as a known issue.

**How it showed.** A sender died with a committed row in doubt, the row was dropped, and zeros replaced its verdict and its holder's ruling. `settle` could then say "not committed", and a retry doubled the row.

**Cause.** Zeros still had an innocent reading, in four ways. The other back end's ruling stood in for the wiped one. A mailbox that format 3 had closed looked unused. And, as we found only while fixing those,
a holder that ruled its slots again filled the wiped one with "no parcel", and a sender whose openings had been wiped made them anew as "never used".

**Fix.** Missing evidence never means no, and nobody replaces it with evidence of no. One ruling covers both back ends. A holder never fills a mailbox that has been open. A sender that finds its openings damaged
leaves a gap in its log first. The migration rules the other back end, and counts every mailbox between a past sender and a past holder as used.

A ruling for each back end, with a third value for "not yet", would have saved a holder on memory from filling the network's slots once, which is at most 1 KiB for each seat. But after damage to that line nobody could tell which value it had held.

**Test.** `DeadSendersVerdicts.ThatAreZeroedStayInDoubtInARegionOfBothBackEnds`, `ThatAreZeroedWithTheirRulingStayInDoubtWhenTheHolderRulesAgain` and `ThatAreZeroedWithAllTablesStayInDoubtWhenThoseAreMadeAnew`,
and `FromVersion3.AClosedMailboxCountsAsUsedAndAWipedVerdictStaysBlank`.
