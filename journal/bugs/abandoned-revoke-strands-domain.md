# abandoned-revoke-strands-domain

State: fixed.

Found by a model that tested the documented limits.

**How it showed.** `fablock revoke` lost its link to stripe 0 after stripe 1 had revoked a leader. The leader could not write, but heard nothing, beat
on, and kept its lock for good.

**Cause.** Only the revoker carried a revocation on to stripe 0, the one stripe that beats and watchers ask.

**Fix.** With its heartbeats a peer asks the other stripes about its own seat twice a second, waits for no answer, and completes what it finds, with
the first revoker's cause. If the victim is dead, its watchers revoke it anyway. The question goes over the pool's control links. Over the life's own,
a stripe that refused everybody would have ended every idle peer's life.

**Test.** `TwoStripes.AbandonedRevokeStrandsDomain`.

**Cost.** Two small requests a second from each peer to each stripe but the first.
