# direct-paused-repairer-holds-domain

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** On `direct`, a survivor was paused in its sweep. The domain that it was repairing stayed locked, even to `lock()`, for that survivor's lease.

**Cause.** A revocation there kills the process, so that back end had no repair lives.

**Fix.** It has them now, with no second process. A repair life notes each store in its seat and flushes the note, reads the requests of every host, and stores only if none names it. A revoker posts its request and then reads the note.
One of them sees the other, so any host can revoke a repair life that is between stores, and the process keeps its lease. A peer with a long lease still leaves the first 100 ms of a sweep to others. I removed that, a test objected, and it was right: such a peer has the most to lose.

A process that is paused after that read and before the note is cleared may still store. At first a neighbour killed it after 60 ms more. Now the neighbour
[stops just the store](short-pause-kills-long-lease-leader.md).

At first the repair life had a note of its own, which left a program's threads six, and a test of seven caught that. It is now a bit in any note.

**Test.** `test_direct_paused_repairer_holds_domain`, `Direct.AnyHostRevokesAPausedRepairLifeAndSparesItsProcess` and `PausedInAStore.IsEndedByANeighbour`.

In 40 pauses on a busy machine the longest `lock()` took 120 ms.

**Cost.** Each of a repair's two stores flushes its note twice, and reads a line for each host.

**What is left.** If the repairer is paused within a store and no other peer of its host runs, nothing can stop it but a fence of the host. That is not worth one domain, which waits for the lease.
`PausedInAStore.DirectPausedRepairerHoldsDomain` is an expected failure. Other hosts see only memory, where a thread that is stopped before its store looks just like one that is about to make it. The kernel
knows, but writes nothing there when it switches a thread out. So something must run on that host, and a guardian process for every peer would cost more than the bug.

**A slip that CI caught.** A pool first knew its own peer by comparing names from `/proc`. Under the Arm emulator the two did not match, probably because it makes up a start time for each thread, so a repair life took the seat
from its own peer, every time. It now asks the process's list of attached lives, which needs no descriptor either. `test_a_killed_peer_is_revoked_from_its_own_host` shows it.
