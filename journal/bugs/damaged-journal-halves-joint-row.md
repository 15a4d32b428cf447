# damaged-journal-halves-joint-row

State: open. This round made it, when stewards began to commit rows for several columns.

**How it shows.** A steward dies between the records of two columns of one row. Its journal is then damaged before anybody has redone it. The next steward takes the journal for a torn one and empties it, so the row stays in the first column only.
Through real servers the death must fall between two requests of one pass, and the damage must be a stray write or a bit that flips in the server's memory. The test shows it on the shim, where every write can be the last.

**Why no reader can restore the promise.** The journal is the decision, and the only copy of it. A reader sees the row in all its columns as soon as the journal is whole. Take two histories: the steward died as it wrote the journal's last word, or it died just after and damage then took that word.
They leave the same bytes. A reader may have seen the row in the second. But the redo cannot read what the journal said, and a tear is no error, so it can neither keep that row nor name the damage. The released decider has its decision in a record, whose two halves tell a tear from damage. The journal would need the same, which is a new format.

**What could be done in this format, and was not.**

| Option | What it gives | Why not |
|---|---|---|
| A redo that finds no whole journal reads the tail of each of its stripe's columns. It follows each part's link, and commits the parts whose partner's record has passed them | No row would stay halved. One that a reader has seen could still vanish from all its columns | It must also commit whatever lies before such a part, and then those rows' partners, to a fixed point. That is a new rule of recovery with no model, in a layer that knows no frames. It was not built |
| Send no such row to a steward | The released promise, whole | Every such row would borrow its columns again, which [costs the other rows](../hard-rows.md#rows-for-several-columns) a loan each. It is a small change, if that price is ever thought right |

**Test.** `PartsAtADeath.DamagedJournalHalvesRowForSeveralColumns` is an expected failure. It also requires that the same deaths halve no row without the damage.
