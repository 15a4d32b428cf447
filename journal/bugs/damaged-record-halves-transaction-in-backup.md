# damaged-record-halves-transaction-in-backup

State: fixed.

Found by a model that tried to break the last fixes of asyncio, `run` and backups.

**How it showed.** A writer was killed in a commit to two domains, and one bit of the second's lock record then flipped. The restored backup had the commit in the first domain only, after 3 of 14 such kills, and nothing said so.
The model that undid [damaged-name-halves-transaction-in-backup](damaged-name-halves-transaction-in-backup.md) had suspected it.

**Cause.** A backup writes each committed redo so that it needs no decider, and drops the decider's promises. A domain with a damaged record was copied raw, so its redo still asked the decider, once the restore had mended the bit.

**Fix.** The copier asks the decider about that redo too, and writes it as decided.

**Test.** `test_damaged_record_halves_transaction_in_backup`, which fails without the fix. It rests on where 20 kills fall, so it could miss a return of the bug.

**Cost.** None. No tester has tried this fix.

**What is left.** A record that is zeroed cannot be mended. The halves then differ in the original too, after 8 of 93 kills. That became [zeroed-record-halves-transaction](zeroed-record-halves-transaction.md).
