# clean-restart-refuses-region

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** The last peer closed a file, and the machine restarted. Every peer was refused until a restore, which marked sound domains dirty.

**Cause.** The stamp said only under which boot the file had been written, and not whether all of that had reached the disk.

**Fix.** The last peer declares the file closed after its sync, and the next takes that back on the disk before it writes. See [Closing a file](../closing.md).

**Test.** `test_clean_restart_refuses_region`, on both back ends. `test_a_file_that_was_opened_again_is_refused_after_a_power_loss` and `test_a_peer_that_died_before_the_last_one_closed_is_revoked_after_a_restart` are the other sides.

**Cost.** Two syncs of one page for a peer that is alone. A machine that goes back to a snapshot of a closed file, and boots, used to be refused for the boot alone. Now that takes a mark which did not go back.
