# status-overstates-times

State: fixed.

Found by a model that tested the clients.

**How it showed.** A `fablock run` waited behind a frozen job, whose revocation was held up. `status` and `metrics` showed many times its true wait.

**Cause.** Ages are counted in a peer's beats. A watcher looks every 3 ms while a revocation is under way, and each look is a beat, which counted as a whole interval.

**Fix.** A beat that comes early leaves the count alone. It must then not put off the next one: watchers go by changes of the beat, and would start a lease up to an interval too soon.

**Test.** `BeatCount.StatusOverstatesTimes`.

**Cost.** After an early look, the next beat comes sooner than it did.
