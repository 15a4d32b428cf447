# search-passes-waiter-17-times

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `swarm/raw/110944/16/1000` passed a waiter 17 times among 16 peers.

**Cause.** The search, and not the lock. It mixes peers on memory with peers on a network, which no real region does. A joiner on memory waited out a notice of 2 ms, while a releaser on the network trusted
its roster for two beats. The search slept to cover that, but only after a process's first join.

**Fix.** A pool's costs say whether other peers may be remote, and then every peer has the longer notice, at every join. The sleep is deleted.

**Test.** Any change of timing hides that seed, so `Fairness.SearchPassesWaiter17Times` scripts it: a holder that hears no news must grant to a paused newcomer at its very next release, for all four pairs of paths.

**Cost.** None in a real region.
