# restore-leaves-hole-in-unnamed-source

State: open.

**Found by** a model that tested every interface, in 13 of 940 random losses of power.

**How it showed.** A page in the middle of a source's rows was lost. The restore named the column or dataset, but not the source, whose offset stayed. So its worker never sent those rows again.

**Cause.** `SourceMender::matched()` names a source only if its last row is lost.

**What was tried.** Nothing was built, for lack of time. Lost rows do not say whose they were, so the restore would have to name every source that has a row after a damaged stretch. A column's `KeptStamps` does not list those stretches yet.

**Test.** `test_restore_leaves_hole_in_unnamed_source` is an expected failure.
