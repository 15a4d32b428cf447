# change-across-stripes-keeps-locks-in-outage

State: fixed.

Found by a model that tested the fix of [change-in-outage-keeps-locks](change-in-outage-keeps-locks.md), which left it.

**How it showed.** A `truncate_all` or `remove_all` with no deadline had a domain on stripe 0 and a later one on stripe 1, and queued for the catalogue. Stripe 0 fell silent. The second domain stayed locked for the whole outage, in 6 of 6 runs.

**Cause.** The call did give up, but gave its domains back in order, with its own deadline. With none, the first release waited for the silent server.

**Fix.** It gives them back with a deadline that has passed, which is the way out that a call with a deadline already took. The sweeper finishes a release that gets no answer. In the tester's case the second domain is free after 1.0 s.

**Threads.** Threads of one table that each called `remove` still gave their domains back one at a time, 2 s apart: the last of 16 took over 25 s. In `CatalogueWriter::share_grant` only the leader gave up, and the next one then queued for its own 2 s.
A leader that gives up in an outage now passes that on to all who wait behind it.

By reading, an outage that begins within the few round trips in which the call reads its own domain on stripe 0 still keeps the other locks. That was not run.

**Test.** `test_change_across_stripes_keeps_locks_in_outage`.

**Cost.** None outside an outage.
