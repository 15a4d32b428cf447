# restore-ignores-better-disks-rows

State: fixed.

Found by a model that followed other testers' leads.

**How it showed.** A stripe was restored on a stand-in file. Its real disk turned up, whole, and the restore that followed left its columns empty,
with nothing named or saved.

**Cause.** The first restore started those domains empty and raised their origins. The second took every row below them for dropped.

**Fix.** A restore never moves an origin. A domain with no rows stays as it is, and crosses the gap when its first row is tried. See [the note on
restores that are cut short](../restore-again.md).

**Test.** `Salvage.RestoreIgnoresBetterDisksRows`.
