# try-lock-busy-before-hearing

State: fixed.

Found by a model that tested the new sweep.

**How it showed.** Through a word server 4 ms away, `fablock revoke` of a holder returned, and a `try_lock` some tens of milliseconds later was told `busy`, though nobody alive held the domain: 16 calls of 120.

**Cause.** `try_lock` waits for a repair that is under way, but it did so only if its own roster showed a death that was not yet swept. A peer with a long lease can meet the sweeper's flag before it has that news.

**Fix.** It goes by the slot that stood in its way, which it has just read. If that shows a repair, it waits, whatever the roster says.

**Test.** `SweepsDuty.TryLockBusyBeforeHearing`. On real processes, none of 40 calls was then told `busy`.

**Cost.** No more accesses behind a holder. Behind a repair that no death called for, `try_lock` now also waits, for at most 10 ms and the repair's accesses.
