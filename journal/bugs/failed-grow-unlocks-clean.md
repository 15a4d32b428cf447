# failed-grow-unlocks-clean

State: fixed.

**Who found it.** A model that tested the core with a record.

**How it showed.** A holder wrote half of a change, and called `guard.grow` with a timeout while its word server paused for over 2 s. The call gave `unavailable`, and the exception left the `with` block. The next owner was told clean, and read half of the change, in about 7 scenes of 20.

**Cause.** A growth that is in doubt unlocks under its caller, and did so with the guard's own notice. The block's end and the destructor then found nothing held. A commit that is cut short marked its guards dirty first, and the growth lacked that line.

**Fix.** The release under a caller marks the guard dirty itself, so no call can forget. We read the library's other releases: each is of a lock that the call took itself, or one that the caller asked for.

**Test.** `BegunCalls.FailedGrowUnlocksClean`.

**Cost.** A holder that was not halfway now causes a false alarm there, which the promise allows.
