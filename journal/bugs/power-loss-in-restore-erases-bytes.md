# power-loss-in-restore-erases-bytes

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The power failed during a restore, and one page did not reach the disk. The next restore erased every plain domain's bytes, named
no loss, and `check` said ok.

**Cause.** Only `tail == origin` says that a domain is no column. The restore raised both, in two pages. With one of them old the domain passed for a
column, and its bytes for free space.

**Fix.** A restore never moves an origin. A domain with no rows stays as it is, and crosses the gap when its first row is tried. Where a format 2
restore has left the two apart, the count of written bytes decides. Syncs alone would have passed this case, and not [the one with stripes of
different ages](second-restore-erases-sound-stripe.md). See [the note on restores that are cut short](../restore-again.md).

**Test.** `Restore/CutShort.PowerLossInRestoreLosesNothingWhicheverLinesLand`.

**Cost.** In a region that has been restored, a column's first row costs one more read and one more commit. A first row that is then refused or
abandoned has still made the domain a column.
