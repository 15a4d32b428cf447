# awaited-locker-leaves-leader-unfenced

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A helper task entered `aio.lock` for its awaiter and ended. A row that the awaiter submitted before its next wait was not fenced, and landed under the next leader.

**Cause.** Since [guards belong to tasks](../asyncio-callers.md), a task that ends inside its block hands them to the thread in a done callback. The awaiter's own callback was older, and ran first.

**Fix.** Ours goes first. asyncio has no public list of a task's callbacks, so this reads `_callbacks`. Asking at every call whether any holder's task had ended would need no private name, but costs a pass over all the open blocks.

**Test.** `test_awaited_locker_leaves_leader_unfenced`.

**What is left.** A kind of task that lacks that attribute keeps the gap.
