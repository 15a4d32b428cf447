# served-place-forgets-its-epochs

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A lone server's region was restored through its URL, and used. An earlier backup was then restored on another machine, moved into place and served. It granted the same epoch again.

**Cause.** Only a file that is opened by path was compared with the floors that its place has had, and only with those of the peers' mark. A server's marks had the floors of its start, and nobody read them.

**Fix.** The comparison is now part of the one rule, for every kind of mark beside a file. A server raises its marks' floors as it keeps a restore's note, and never lowers them. A restore in that place reads them.

**What is left.** Of three mirrors only the leader hears how high a restore went. A file that is restored for mirrors therefore still rests on `--above`, as the manual says.

**Test.** `test_served_place_forgets_its_epochs`.

**Cost.** One more sync of the marks in each restore.
