# dead-steward-leaves-dropped-rows

State: fixed.

**Who found it.** A model that followed up the other testers' leads.

**How it showed.** A steward by path was killed between moving heads and erasing. Up to 13 MB of expired rows stayed in the file.

**Cause.** Unfinished erasures were looked for only in the sweep of a peer, which a steward's life never gets. Datasets had a gap of the same kind: the sweep finished
only their blocks, and only if the first block had moved.

**Fix.** The timekeeper reads the head line of each column that a steward has or that has just grown, and finishes an erasure that it sees in two rounds. A sweep finishes
the whole drop of any dirty dataset that has dropped rows. The timekeeper also trims a dataset whose writer died between its commit and its drop.

**Test.** `RetentionsLeftovers.DeadStewardLeavesDroppedRows`, and the two tests that follow it.

**Cost.** The timekeeper reads up to one more line for each column in each round. The erasure comes up to two rounds after the death, which is a second.

**What else was tried.** The finder proposed to do it when the term is redone. Nobody need ever take that office again, and a successor that is no peer cannot take locks.
One gap is left: if a writer marks a dataset clean before the sweep, and the dead peer had not moved its first block, the rows stay until the next drop.
