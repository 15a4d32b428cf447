# one-pause-leaves-submission-unknown

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A sender was paused, a new peer used its seat, and the column was truncated. Its offered rows ended `unknown`, though nobody had died.

**Cause.** The newcomer's parcels overwrote the verdicts, and the truncation erased the only other evidence.

**Fix.** A life copies the verdicts of a mailbox that it finds open before it uses it. See [tokens.md](../tokens.md).

**Test.** `Verdicts.OnePauseLeavesSubmissionUnknown`, for a row that landed and one that did not.

**Cost.** Format 3. A seat's new life takes the lock, and does not offer, until the holder has bid the last one farewell.
