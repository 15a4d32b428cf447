# restore-mends-head-wrongly

State: fixed.

Found by a model that tested the limits that the manual admits.

**How it showed.** Two neighbouring bits of a head flipped. The restore took them for one other bit, moved the head on, and erased the rows before it
in silence.

**Cause.** A check of 12 bits shows two flips, but cannot also tell them from one.

**Fix.** A mended head stands if no intact row lies before it. Otherwise the column starts at its first intact row, and is named. The exception is a
line that says that dropped rows may still be there, as a dataset's log always does: the mend then stands if a row starts at it, and the earlier rows
are saved.

**Test.** `Salvage.RestoreMendsHeadWrongly`: each pair of neighbouring bits, in eight regions.
