# swarm-tries-before-an-owed-release-is-retried

State: open, as a false alarm of the swarm's last check. The library kept its promises.

**Found by** the swarm, on a fresh seed: `all/9029/4/1000`, at f7608145 too. Any change of scheduling moves it to other seeds.

**How it showed.** "try_lock never took the idle domain 'plain0' in 8 accesses". The eight tries took 16 ms, and made no access at all.

**Cause.** A debugger showed that they ended in `LockTable::visit()`, before the protocol. The rest is from the timeline and the code. A call that had timed out gave its lock back. The record's write landed, but the swarm made the wait for it time out, so the release was owed and the peer's own gate stayed taken.
The sweeper's first try timed out too, and its next comes after 64 ms. The check first waits until nobody is inside a lock, which was so, since the write had landed. It then chose that same peer to make the tries.

I first took it for a gate that a withdrawal had left shut for good.

**What was tried.** Nothing was built. The check should also wait, within its limit for a reclaim, until no live peer owes a release. It has no test or known issue, since a user sees only `busy` from the peer whose own release is still on its way.
