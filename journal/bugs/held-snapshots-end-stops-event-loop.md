# held-snapshots-end-stops-event-loop

State: fixed.

Found by a model that tested every interface.

**How it showed.** Leaving `with await aio.snapshot(dataset, hold=60):` stopped the event loop for 2 s while another process had the dataset's lock.

**Cause.** Clearing a hold needs that lock. The release waited a second for it, and the snapshot's destruction waited again.

**Fix.** For a hold that `fablock.aio` has taken, the release waits only for one try of the lock, and for at most 10 ms. A task goes on from there. No snapshot waits again once it has been released.

| Also weighed | Why not |
|---|---|
| No release waits for a busy lock | A blocking caller that then tells another peer to drop the rows would more often see that refused |
| An event loop's release waits for nothing | The same, even with the lock free |

**Test.** `RetainedDataset.HeldSnapshotsEndStopsEventLoop`, in simulated time. No test covers its use by `fablock.aio`, but the tester's script now gives 4 ms. `RetentionsLeftovers.HeldSnapshotsEndStopsEventLoopAtASilentServer` has the bound of 10 ms, which came later. It replaced an expected failure on real processes, in which one release took 0.11 s.

**Cost.** After such a release has met a busy lock, or a server that needs over 10 ms for it, other peers' drops give `busy` until the task has cleared the hold.
