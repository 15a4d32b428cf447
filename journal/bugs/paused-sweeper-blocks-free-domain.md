# paused-sweeper-blocks-free-domain

State: fixed.

Found by a model that tested the core through servers. [The new sweep](../one-sweeper.md) brought it in.

**How it showed.** An idle peer swept a domain, and was paused between its write of the record and the lowering of its flag. `status` showed the domain as free and the death as reclaimed. After the next collision of two callers, every `lock()` timed out until the sweeper's lease ended.

**Cause.** Only a sweep fenced flags, and only on domains that a dead life still held. A caller that met one waited.

**Fix.** A caller that meets a repair life's flag for 5 ms in one epoch notes it. Its peer's sweeping thread then watches that flag, and fences it by the same rules as a sweep. That also covers a repairer that pauses where nobody has died.
A flag that names its record would have made this one harmless. But that changes the argument for I6, and leaves the other case.

**Test.** `Repairers.PausedSweeperBlocksFreeDomain`.

**Cost.** The first caller waits 50 to 100 ms. A process that makes one `try_lock` and exits may be gone before that.
