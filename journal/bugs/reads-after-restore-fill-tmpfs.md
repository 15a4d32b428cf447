# reads-after-restore-fill-tmpfs

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** After a restore, each read of a column with one small row made tmpfs store 16 MiB.

**Cause.** The window of a read ran up to the tail, which counts the gap, so it went through holes. A mapping of tmpfs stores even those that are only
read.

**Fix.** The window ends with the lines that are in use.

**Test.** `Holes.ReadsAfterRestoreFillTmpfs`.
