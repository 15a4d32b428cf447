# cut-short-writes-corrupt-slot

State: fixed.

Found by a model that fixed the lock's bugs, from a limit that the manual admitted.

**How it showed.** Sixteen lives of one seat in a row die inside a write of the same slot, and one word keeps its old tag throughout. The slot then reads as `corrupt`, with no damage. It was shown on the cell alone, and never seen in a run.

**Cause.** A tag's sequence number wraps, so tags can be ordered only within 32 of each other. A slot's writes choose their parity, and so each went two further.

**Fix.** Past that spread a slot's writer goes back to a tag that is no longer in the line, as a record's already did. The line has at most 8 tags, and there are 15 of each parity to choose from.

**Test.** `CellTest.CutShortWritesCorruptSlot`.

**Cost.** None: only a write over a torn line looks for a tag.
