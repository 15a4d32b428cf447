# dataset-numbers-jump-with-no-restore

State: real, but no wrong answer. The manual now says so.

**Who found it.** A model left it as a lead, by reading.

**How it shows.** A dataset's log passes a multiple of 2^39 lines by ordinary work, which takes 16 to 32 TiB. The next row's number is that multiple, as after a restore.

**What holds.** `LogAtTheGrid` takes a dataset across, a row at a time. The numbers skip once. Every row is read once and in order, a reader that goes on from its last number is told of no loss, and `check` passes. The manual promised that no number names two rows, and never that they have no gaps.

**Why it stays.** A row's number is not stored with it, but worked out from its frame's position. To skip only at a real gap, a reader would have to know whether one came before. It cannot, for a dataset that a restore found with no rows: its first manifest lies past the multiple, with a lower number, and its rows must start at the multiple. An ordinary crossing without the skip would store those same bytes and mean the opposite. So a fix needs a new bit in the manifest, a migration, and new rules wherever a restore renumbers rows by their positions. That is much risk for a gap that readers must allow for anyway.
