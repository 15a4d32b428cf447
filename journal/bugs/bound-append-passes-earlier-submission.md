# bound-append-passes-earlier-submission

State: fixed.

Found by a model that ran the known losses and wrong answers on the real programs.

**How it showed.** A thread held `totals`. Another submitted a row for `totals` and `log`, and ended. The first then appended to `log`, and its row was committed first.

**Cause.** That was the fix of [append-deadlocks-behind-joint-row](append-deadlocks-behind-joint-row.md): an append under a guard left the queue, and passed other threads' rows for several columns.

**Fix.** No append passes anything. Under a guard it keeps its place behind such a row for 3 s, and then fails with `busy`. It fails at once if that row needs a lock that its thread has pinned. The
simulator's checker and the audit have lost their exceptions for it.

**What was tried.** The append cannot succeed in that scene. It must come after the earlier row, that row must come after the hold of `totals`, and the hold ends only after the append. Committing the
earlier row under the caller's guard would put it inside somebody's hold.

**Test.** `Order.BoundAppendPassesEarlierSubmission` and `Order.AnAppendUnderAnUnrelatedGuardWaitsBehindARowForSeveralColumns`.

**Cost.** Such an append gets an error where it used to be reordered. So does one under an unrelated guard, if the earlier row waits for more than 3 s.
