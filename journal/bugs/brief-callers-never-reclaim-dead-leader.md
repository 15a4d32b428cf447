# brief-callers-never-reclaim-dead-leader

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A leader that was its own steward died with guarded rows under way, and only brief programs such as `run -n` came after it. None of them got the lock.

**Cause.** Each peer started the wait of 50 ms for the steward's farewell afresh, and none stayed for that long.

**Fix.** A last try whose repair is put off for a steward counts as kept out by the office. `try_lock` already waits about half a second in that case. Revoking the steward at once was not chosen, since most stewards are alive and answer within 20 ms.

**The second fix.** Programs that each made one `lock` of under 50 ms still timed out. Now a peer that joined within about the last 100 ms, and whose call ends within the next 100, revokes the steward at once. That revocation outlasts the program, and the next question stands in. A peer that has been there for longer has had its sweeper do it.
The clock decides only when the steward is revoked, which is safe at any time. A steward may so be revoked needlessly, if such a call comes within 20 ms of the leader's revocation.

The first try asked the roster whether the leader had ended before the join. It did nothing, since the roster is still empty then. Making the call outstay its deadline was not chosen.

**Tests.** `LateSteward.BriefLocksNeverReclaimDeadLeader`, `test_brief_locks_never_reclaim_dead_leader`, `LateSteward.BriefCallersNeverReclaimDeadLeader`, and `test_brief_callers_never_reclaim_dead_leader`, which has not been seen to show the bug.

**Cost.** While such a repair waits for a silent stripe, `try_lock` takes half a second to give `busy`.
