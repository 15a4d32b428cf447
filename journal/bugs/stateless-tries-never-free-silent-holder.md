# stateless-tries-never-free-silent-holder

State: fixed.

Found by a model that fixed the bugs of hosts and processes.

**How it showed.** A holder fell silent. Each `fablock run -n` after it came in a new container, and none ever got the lock.

**Cause.** [Tries passed on what they had seen](cron-job-never-frees-dead-holder.md) only through the state folder.

**Fix.** A try also leaves each sighting in the spare words of that seat's swept line, with the name of its clock. The next try on that clock counts all the time since. One on another clock can count only what the sighting itself
spans, so it watches for a second more and passes on the sum. It stops at the first beat.

| Other option | Why not |
|---|---|
| The time of day | A clock that is ahead would cut a lease short |
| The claim line, which is idle | Writing it back could erase an operator's request to a keeper |
| The region alone | Machines that take turns would overwrite each other's clocks, and advance a second at a time. The folder stays |

**Test.** `test_stateless_tries_never_free_silent_holder`, with one clock and with a new one each time.

**Cost.** Two reads and a write for each other peer, in a try that gives up. That write can put an older mark back, which costs a sweep.

Programs that use the library [now do the same](short-lived-programs-never-free-silent-holder.md).
