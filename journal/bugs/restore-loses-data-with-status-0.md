# restore-loses-data-with-status-0

State: fixed.

Found by a model that reviewed the manual's caveats.

**How it showed.** A restore dropped domains or took rows out, printed that, and exited with 0. A script that restores at boot never noticed, and by then the evidence had been rewritten. A server's damaged pages were named only in that server's output, and a
domain whose creation was lost was not named at all.

**Fix.** [A restore is rehearsed first](../accepting-losses.md), and one that would lose anything changes nothing until it is given `--accept-loss`.

**Tests.** `test_restore_loses_data_with_status_0`, and the rest of `test_accepted_losses.py`.
