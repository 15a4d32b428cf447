# damaged-tag-drops-confirmed-row

State: fixed.

Found by a model that ran the journal's own list of known losses.

**How it showed.** A holder was killed after a confirmed append, and four bits of one tag in its record were put back. The next writer took that for a torn write, and wrote over the row.

**Cause.** A torn record reads as the one before. The bytes are exactly those of a writer that died with one word still to land.

**Fix.** By path, a holder writes each new tail twice before anybody is told of it. Damage that hides the second write leaves the first. If the tail travels with a release, the first write is an ordinary commit, so the protocol has no new state. A growth, a restore and the skip to the epochs' floor already wrote twice for this reason.

| Other option | Verdict |
|---|---|
| The repair keeps the newer half if that is whole | Built earlier, and undone. A reader with no lock has gone by the older half, so a leader's row landed after its successor had found none (`steps/lead/27/490/4`) |
| `Cell` gives the newer half once that is whole | Worked through, and not built. A torn record could then name a live heir, who may not enter and whom no repairer may pass. A repairer's first word can complete the dead writer's half, if their bodies agree there. And damage to a whole word of the newer half would still drop the row |

**Test.** `test_damaged_tag_drops_confirmed_row`, for a tag and a whole word in either half, after a commit and after a release. All eight failed before.

**Cost.** By path, one more access under the lock for each commit that moves a tail, however many rows it has. Bare locks, plain writes, a steward's passes, which have a journal, and all that goes through a server pay nothing. It was not timed on a quiet machine.

**What failed.** The first of the two writes at first kept the record's old stamp. A growth that died between them left the new tail with the old stamp, which nobody had committed. The search found that as `steps/grow_column/1/55/1/217/4`. Both writes now have the whole cargo.
