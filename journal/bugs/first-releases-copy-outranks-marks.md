# first-releases-copy-outranks-marks

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** A served file of format 1 had once been restored. After two upgrades its old copy was written over the file, and served.

**Cause.** The migration from format 1 ranked it by that restore, of which no mark had heard. Format 2's ledger gave 0.

**Fix.** Such a file starts at 0 too.

**Test.** `Version1.FirstReleasesCopyOutranksMarks`.

**Cost.** None.
