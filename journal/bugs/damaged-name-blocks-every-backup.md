# damaged-name-blocks-every-backup

State: fixed.

Found by a model that tested the operator's tools. The release has it too.

**How it showed.** One bit of one name was flipped. Other domains went on working, but no backup could be made before the restore that would mend it.

**Cause.** The backup listed the catalogue with no place for damage.

**What failed.** The backup asked the restore's own salvager where such a domain lay, and copied it whole, raw and unlocked. That passed the test, but [halved a transaction](damaged-name-halves-transaction-in-backup.md), and was undone.
The two could not be compiled together at first, which showed that the library had two different structs called `Testimony` in one namespace. One is now `StoredBounds`.

**Fix.** The mend now lies beneath the backup's reads: `MendedEntries` shows the one word put right, if the domain's record agrees. So the usual readers work out that domain's outcome, and the outcomes that it decides. Its extent is copied
whole, and the wrong bit goes back into the copy at the end, so the restore sees what it would in the original.

In 500 scenes a writer was killed among transactions or rows for three domains, and a random bit of one or two entries flipped. Each backup restored to the same as the original did.

**What is left.** Entries with more damage are [a bug of their own](ruined-name-blocks-every-backup.md).

**Tests.** `test_damaged_name_blocks_every_backup`, which failed before, and `test_damaged_name_halves_transaction_in_backup`, which no longer accepts a refusal.

**Cost.** None for a sound catalogue.
