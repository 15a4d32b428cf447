# stripe-servers-race-over-damaged-file

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two processes served a stripe each of one mirror's file, whose label was lost. Started together, one exited with "cannot rename" in 28 of 30 tries.

**Cause.** The damaged file was renamed away before the blank one took its name. In between, the other process made a file of that name, locked that, and deleted the first one's draft.

**Fix.** The damaged file gets its second name by a hard link, so the first is never free. A file system with no hard links still has the race, and the process that loses can be started again.

**Test.** `test_stripe_servers_race_over_damaged_file` watches the folder, and so needs no luck.

**Cost.** None.
