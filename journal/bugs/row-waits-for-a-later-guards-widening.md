# row-waits-for-a-later-guards-widening

State: fixed.

Found by the fault search, in `swarm/helpers/42/5/1000` at 16:00 of stage 3.

**How it showed.** A process held a domain, and another of its threads never came back from an `append`. The holder waited for that thread, and every other peer for the holder.

**Cause.** An earlier row of that column was queued under a guard that had been unlocked since. Its sender held it back until "its" narrow holds were wide, but counted the later hold, which did not bind it. `Fence::confirm` widens only for a guard that binds, so the row waited until the later hold ended.

**Fix.** `Fence::has_narrow_guard` asks the same question as `confirm`.

**Test.** The search, through the removal "narrow: a row waits for a later guard's widening".
