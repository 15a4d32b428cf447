# looked-at-old-copy-outranks-live-file

State: fixed.

Found by a model that tested the fixes of old copies. The first fix of [moved-servers-old-disk-returns](moved-servers-old-disk-returns.md) had caused it.

**How it showed.** An old copy of a server's file was served once in a scratch folder, only to be read. Moved over the live file, it was served with no restore, though both marks were there.

**Cause.** Any file that started in a new place took a restore number from the date, and so outranked the marks of every other place. I had asked only what a number refuses, and not what it lets in.

**Fix.** That rule is gone, for upgrades too. See [Which copy is the latest](../latest-copy.md#numbers-and-ids-for-every-file).

**Test.** `test_looked_at_old_copy_outranks_live_file`, for a copy of either format.

**Cost.** None.
