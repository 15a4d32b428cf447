# power-loss-in-restore-commits-draft

State: fixed.

Found by a model that followed other testers' leads.

**How it showed.** A column's first row was drafted and given up. The power failed during a restore. After the next, that row read as committed, with
`corrupt` behind it.

**Cause.** The origin, the head and the tail rose in three pages with no sync between, and the draft, though saved, was left where it lay.

**Fix.** A restore never moves an origin. A domain with no rows stays as it is, and crosses the gap when its first row is tried. Rows that are taken
out are erased even there, and nothing else of such a domain is. See [the note on restores that are cut short](../restore-again.md).

**Test.** `Restore/CutShort.PowerLossInRestoreLosesNothingWhicheverLinesLand`, in the story `CrashedWriters`.
