# dead-senders-shorten-token-horizon

State: open.

Found by a model that tested the core through servers.

**How it showed.** Senders died after offering rows of 4 KiB. An old token stopped settling after 91 deaths, and not the manual's 2,000.

**Cause.** A successor copies the verdicts of the parcels that the mailbox's head shows. The head has their bytes and not their number, so it copies as many as could fit: 22 lines, for one such row.

**Not fixed yet.** Slots that were never used are now left out, which helps only while the mailbox is young. The head has no spare bit. A count in a second word could be stale beside an equal head, and a verdict would then be missed, which
is worse than a short horizon.

**Test.** `Mailbox.DeadSendersShortenTokenHorizon`, an expected failure.
