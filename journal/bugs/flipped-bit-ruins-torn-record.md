# flipped-bit-ruins-torn-record

State: fixed.

**Who found it.** A model that repeated the tests. `test_damaged_record_halves_transaction_in_backup` kills 20 writers, and failed when one kill fell inside a write of the lock's record.

**How it showed.** A writer died when only some words of a record had landed, and one bit of that record then flipped. A restore called the record lost, and asked for `--accept-loss`. With either fault alone it loses nothing.

**Cause.** A restore tried each single bit only in search of a whole record. It took a torn one as it was, or not at all.

**Fix.** A record that one write has torn is mended too. Its tags are left alone, since they say which half counts: a changed tag could pass off the value before the last. The half's checksum of 24 bits is the same that vouches for the mended value of a whole record.

**Test.** `LostRecord.FlippedBitRuinsTornRecord`, which fails without the fix.

**Cost.** None. A flipped tag of a torn record, and a record that two writes in a row have torn, are still named as a loss if they cannot be read.
