# short-pause-kills-long-lease-leader

State: fixed.

Found by a model that tested the fixes of `direct`. The fix of [direct-paused-repairer-holds-domain](direct-paused-repairer-holds-domain.md) brought it in, knowingly.

**How it showed.** A leader with a lease of an hour was paused for half a second in mid-sweep, and a neighbour killed it: in 9 of 63 pauses, and then 1 of 41.

**Cause.** It was paused within one of a repair's last two stores. That store could land whenever the process resumed, so nobody else could repair the domain until the process had ended. We took that for a proof that either the lease or promise 4 must go.

**Fix.** The proof assumed that the check and the store can be parted. Now each word is stored by the last instruction of a restartable sequence, whose first compares the host's own word of requests. The note names the thread. A neighbour
copies the request into that word, sees that the thread has lost its processor, flushes the noted line and completes the revocation. The proofs of a switch are the shim's: a wait channel, or a visit.

| Option | Outcome |
|---|---|
| The shim's gate as it is | Not used. Its slots take 64 KiB for each host, and 64 hosts' would not fit in the control plane. A repair's note is flushed anyway, and had room for the thread |
| One sequence for the whole line | Not used. `movnti` does not move on as `movsq` does, so a restart would store a word twice, perhaps over the heir's release |
| A child for each store, which alone is killed | Timed, and dropped. The 8,192 children of a sweep of 4,096 domains took 12 to 18 s on a machine with a load of 70. A frozen cgroup stops the child too |
| Keeping the kill for a thread that cannot be shown to have left | Dropped. Such a thread is nearly always runnable, and needs a processor to die as much as to finish |

**Test.** `PausedInAStore.ShortPauseKillsLongLeaseLeader` faults in the storing instruction itself, and `PausedInAStore.IsStoppedThoughItsThreadRunsOn` needs the visit. With a plain store in place of the sequence both fail, since the late word lands.
The tester's script gave 5 kills in 59 pauses before, and none in 65 after.

**Cost.** A `gettid` for each store of a repair. A process with no sequences, as on AArch64 or under Valgrind, is killed as before: `PausedInAStore.IsEndedByANeighbour`. We could not run a sequence on AArch64, so we wrote none.
