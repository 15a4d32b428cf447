# dead-senders-shorten-token-horizon

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** Senders died after offering rows of 4 KiB. An old token stopped settling after 91 deaths, and not the manual's 2,000.

**Cause.** A successor copies the verdicts of the parcels that the mailbox's head shows. The head has their bytes and not their number, so it copies as many as could fit: 22 lines, for one such row.

**Fix.** A second word has the next parcel's number, and lands before the head. A count of the head's parcels could have been stale beside an equal head, and a verdict would then be missed. The next number only grows within a life, so beside an older head it errs on the high side.
If it is damaged, as many are copied as could fit. Reading the parcels themselves would not do, since the sweep wipes them. Nor would leaving out verdicts that the log has already, which fails for a sender that has used all its slots.

**Test.** `Mailbox.DeadSendersShortenTokenHorizon`.

**Cost.** Through a server, one more write of 8 bytes with each head, in the same round trip. The word lies in space that the heads did not use.

**What failed.** The first version wrote the next number wherever a network's paths are taken. The simulator also takes them on memory, where a head fills its line, and there the number overwrote a verdict. Five of the swarms
failed within 31 seeds. It is now written only where a head is one word.
