# stray-write-hides-a-slot

State: partly fixed. This round made it, with the layout whose slots are never written.

**How it showed.** Through the servers of a region from `init --mirrors 3`, any line that did not decode was an idle slot. So one flipped bit in a holder's slot let a repairer in beside it. The old tests of damage showed two owners as soon as they ran on that layout.

**Fix.** [A blank slot](../banks.md#a-stricter-blank) is now only a hole, or what looks like a cell of an earlier table.

**What is left.** A stray write that spoils both halves, leaves at most four different top bytes, and is not one word repeated, still passes. Eight small numbers do. `init --force` erases no slot, and nothing records the earlier tables' salts, so a reader cannot tell that line from one of theirs. That needs a new format.

**Tests.** `AmongBlankSlots/*` and `BlankLine.*`. `BlankLine.SmallNumbersPassForAnEarlierTablesCell` is an expected failure.
