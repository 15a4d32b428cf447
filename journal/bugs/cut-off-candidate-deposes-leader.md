# cut-off-candidate-deposes-leader

State: fixed.

Suspected by a model that read the Raft library's source, and shown by the model that fixed it.

**How it showed.** In the simulator, a mirror was cut off just as it began an election. In four seconds it raised its term five times, with nobody to vote for it. The leader steps down
for a report of a higher term, so the mirror's return costs an election, and every peer a wait. Nothing is lost.

**Cause.** A mirror raises its term only after a trial has shown that it could win. But the library starts a trial only from a follower. A candidate whose timer runs out repeats its last
step. So one real election that came to nothing led to another for as long as the mirror was alone. The reverse held too: a mirror that was in a trial when the leader invited it to take over made
another trial, which a leader never answers.

**Fix.** `Raft::campaign` first makes a candidate follow again, by an empty append of its own term. That changes neither its ballot nor its log. Building the library's state afresh was the other way,
but that needs the whole log on disk and forgets what is committed.

**Tests.** `Scenario.CutOffCandidateDeposesLeader`, `Raft.AnElectionThatComesToNothingIsFollowedByATrial` and `Raft.AnInvitationEndsATrial`, in `tests/mirror`. 450 seeds of the mirrors' search found nothing after the change.

**Cost.** A round trip more after a split vote. The one term that the mirror did raise can still cost an election, if nobody else had heard of it.

**A wrong guess.** The same reading said that a leader steps down after twice its `patience`. It takes `patience`, to within a tick, as `Raft.ALeaderThatHearsNothingStepsDownAfterItsPatience` shows.
