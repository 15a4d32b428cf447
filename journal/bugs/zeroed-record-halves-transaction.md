# zeroed-record-halves-transaction

State: partly fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** A writer was killed in a commit to two domains, and the second's record was zeroed. The restore left the commit in the first only, after 18 of 60 kills.

**Cause.** Only the record says whether a domain's redo is in force. With no record the restore assumed that it was not.

**Fix.** The restore works the phase out, in `src/restore/lost_phase.cpp`. A follower's redo counts if its decider promises it. A decider's counts if every other domain is prepared or has applied its part. A finished redo stays in its area, so the restore replays one only if the lock's claim, door and slots name no later epoch, and the same hold has not written over it.

**Test.** `LostRecord.ZeroedRecordHalvesTransaction` stops a commit to one domain and to three before each write, and zeroes every subset of the records. Two more tests show that a later write is never undone. `CutShort` has the story `LostRecords`.

**Cost.** None outside a restore.

**What is left.** If a survivor has swept the domain, or a later owner has had it, the lines cannot say whether the redo was finished and then written over. The restore then leaves the bytes, and names the domain as one that may have half of a transaction. The same goes for a backup that was taken while a decider's record was lost.

**What I did not build.** The finder proposed marking each redo as applied. That mark must land after the writes and before the record leaves its phase, which adds a fence to every domain of every transaction. An unmarked area would also stay ambiguous, because the release never marked one and a writer can die before its commit.
