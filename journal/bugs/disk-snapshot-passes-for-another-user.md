# disk-snapshot-passes-for-another-user

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** Two users shared a region by path. Its disk went back past five rows of the first user's, and the second user was told nothing.

**Cause.** The second marks and their twins were private to each user.

**Fix.** The file's twin in memory gets the region's access, and whoever opens the region reads every user's. A twin counts only if its owner may write the region. [Witnesses of a disk](../witnesses.md) says why there is not one twin for all.

**Test.** `test_disk_snapshot_passes_for_another_user`. `test_the_twin_of_a_user_who_may_only_read_accuses_nobody` holds the other side.

**Cost.** A listing of `/dev/shm` at each join and close, and twice a second on the marks' thread.

**What is left.** After a restart of the machine only the first user's state folder remembers, and the second user may not read that. All that the second can read is then as in a history where the first user never came back after the snapshot, and that one must go on. So no rule over today's marks can tell.

A mark in a lasting folder that all users share, such as `/var/tmp`, would make the two differ wherever that folder is on another disk. That has not been tried.
