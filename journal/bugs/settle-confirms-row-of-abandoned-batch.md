# settle-confirms-row-of-abandoned-batch

State: fixed.

Found by a model that tested the core.

**How it showed.** One thread committed for three, and the server fell silent in the middle. A second thread left with a token, and the first then gave the batch up. `settle` gave a false `corrupt` after the next row, and "committed" once that row had been dropped. The row had never been there.

**Cause.** A token of a dropped row counts as committed unless its hold was cut short. The batch was given up by a clean release, which logs no cut.

**Fix.** When a run fails before its commit, its jobs are marked as left out under the queue's mutex, so that no further token can leave. If one already has, the hold is released as cut short, though not as dirty. A serving hold whose own rows meet a full disk does the same.

Cutting every such hold short would be simpler. But each refusal of a full disk would then use up one of the few cuts that can be kept there.

**Test.** `AbandonedBatch.SettleConfirmsRowOfAbandonedBatch`. The serving hold's case has none.

**Cost.** The next owner makes a repair, as after a crash.
