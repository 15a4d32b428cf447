# restore-through-sound-server-takes-no-number

State: fixed.

Found by a model that tested the fixes of moved copies.

**How it showed.** A copy was served with `--moved`, and restored through its URL. Put in the original's place it was refused as an old disk, and the unrestored original was served.

**Cause.** A server took a restore number only when it salvaged a file with a fault.

**Fix.** A lone server takes one whenever a restore begins. It does so after that entry, which keeps the stripe closed until the epochs have been raised. Mirrors rank each other by eras, and are unchanged.

**Test.** `test_restore_through_sound_server_takes_no_number`.

**Cost.** One more save of the ledger and the marks in each restore.
