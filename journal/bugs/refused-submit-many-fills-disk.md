# refused-submit-many-fills-disk

State: fixed.

Found by a model that tested the last fixes.

**How it showed.** With 40 MiB free, a `submit_many` of 50 MiB gave `NoSpace` and committed nothing, but left no room for other columns. A truncation gave nothing back.

**Cause.** [A refused row gives its pages back](refused-append-fills-mapped-disk.md), but the rows that were stored before it in the same submission did not.

**Fix.** A visit whose run a full disk refuses gives back the whole pages from the tail to where the run would have ended, short of any row that is kept. A serving hold takes at most 256 KiB, and leaves a refused run to a visit.

**Test.** `test_refused_submit_many_fills_disk`.

**Cost.** None.
