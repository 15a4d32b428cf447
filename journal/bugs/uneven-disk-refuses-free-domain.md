# uneven-disk-refuses-free-domain

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** With one sync in four taking 350 ms, `try_lock()` on a free domain was `busy` 6 times of 16, and `fablock run -n` skipped its job. Appends with a timeout of 0.1 s timed out.

**Cause.** The fix of [stalled-disk-outlasts-deadline](stalled-disk-outlasts-deadline.md). An uneven disk teaches no patience, so each slow sync counted as a stall.

**Fix.** `try_lock()` has the extra second again (`Trying`). It has no deadline to miss, and `busy` is a wrong answer. The appends still time out, and rightly: their time had passed.
Learning from one slow sync would have served both, but would still refuse the first try, and make deadlines late after every stall.

**Test.** `TwoStripes.UnevenDiskRefusesFreeDomain`.

**Cost.** Behind a stalled disk a try takes about 1.1 s.
