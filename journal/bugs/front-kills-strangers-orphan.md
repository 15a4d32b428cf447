# front-kills-strangers-orphan

State: fixed.

Found by a model that tested [the rule](../proving-that-a-job-ended.md) without having written it.

**How it showed.** After `helper & exec fablock run ...` the keeper was killed, and the front killed a daemon of the helper's.

**Cause.** The front adopted every orphan beneath it, and spared only the processes that had been there at its start.

**Fix.** A front that has children adopts nothing, and starts the keeper through a reaper that has none. The list of spared processes is gone.

**Test.** `test_front_kills_strangers_orphan`.
