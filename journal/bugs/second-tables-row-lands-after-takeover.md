# second-tables-row-lands-after-takeover

State: partly fixed.

Found by a model that ran the known losses and wrong answers on the real programs.

**How it showed.** A leader held its guard through one `Table`, and appended through another with a longer lease. It was paused until the next leader had read the column. When it woke, its row was
committed.

**Cause.** The second table asked once whether the guard's life still had access, and then committed in its own life, for which no reclaim waits.

**Fix.** The call takes its locks in the guard's life, so that life's revocation stops its writes. The queue, the order and the receipts stay with the second table. This covers appends, submissions,
rows for several columns, removals, and every other call that locks columns for itself. [fences.md](../fences.md#borrowing-a-life) has the options.

**What is left.** A write can be made in only one life. If two tables both have guards open, as for a write through the second table's own guard, the other life is still only asked. Such a change can land after the takeover, though never behind the next leader's.

**An attempt that failed.** We made `Domain::lock` through the second table take its guard in the first guard's life, so that a change is bound to only one. The expected failure then passed. But the second guard now had the first table's lease and fate.
A program that unlocked its first guard and closed that table got `revoked` from its second guard, with no fault at all, and `SecondTable.NoRowLandsBehindTheSuccessors` failed. So it was taken out.

With two lives kept, a write is stopped by the revocation of one of them, and nothing in the region ties the two. So a fix needs a line that makes one life's reclaim wait for the other, which is a change of protocol.

**Test.** `Takeovers.SecondTablesRowLandsAfterTakeover` and `LateFences.SecondTablesRemovalLandsAfterTakeover`. `LateFences.SecondTablesGuardWritesAfterTakeover` shows what is left.

**Cost.** Each such commit opens the column anew, which takes two more round trips. The first table's revocation can now leave that column dirty, and its close waits up to 2 s for such a call.
