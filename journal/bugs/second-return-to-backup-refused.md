# second-return-to-backup-refused

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** The second time that a copy of one backup was restored and moved into place, it was refused as an older copy.

**Cause.** Every copy of a backup has one pool id, so the marks of the first return counted against the second.

**Fix.** Each restore gives a higher restore number, which outranks them ([the rule](../latest-copy.md)).

**Test.** `test_second_return_to_backup_refused` in `tests/bugs/test_old_copies.py`.

**Cost.** None.
