# disk-snapshot-passes-for-another-user

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** Two users shared a region by path. Its disk went back past five rows of the first user's, and the second user was told nothing.

**Cause.** The second marks and their twins were private to each user.

**Fix.** The file's twin in memory gets the region's access, and whoever opens the region reads every user's. A twin counts only if its owner may write the region. [Witnesses of a disk](../witnesses.md) says why there is not one twin for all.

A restart empties the memory. So a file that its group or others may write has a lasting twin too, in `/var/tmp/fablock-files-UID`, under the same rules. It is written whenever the second mark is, with the counts of writes.

**Test.** `test_disk_snapshot_passes_for_another_user`, with and without a restart. `test_the_twin_of_a_user_who_may_only_read_accuses_nobody` and `test_a_lasting_twin_accuses_only_if_its_owner_may_write` hold the other side.

**Cost.** A listing of `/dev/shm` at each join and close, and twice a second on the marks' thread. A shared file adds one of `/var/tmp` [at joins and closes](shared-file-lists-var-tmp-for-ever.md), and a second write for each that the state folder gets. If `/var/tmp` stalls, its users feel that as they do a stalled state folder. A private file on a disk pays one `fstat` for each of those writes. None of it was timed.

**What is left.** If `/var/tmp` goes back too, is cleaned, or is not shared, only the first user's state folder remembers after a restart, and the second user may not read that. All that the second can read is then as in a history where the first user never came back after the snapshot, and that one must go on.

The case with a cleaned `/var/tmp` of `test_disk_snapshot_of_a_private_region_passes_for_root` is an expected failure.

**Root and the owner.** Root may write any file, so every file of another user has a lasting twin too. If only its owner may write it, that twin gets the visits but not the counts of writes: each receipt waits for those, and a second write would slow every private region. So after a kill, up to half a second of writes can still go back unnoticed by the other of the two. Joins and closes of such a file now list `/var/tmp`, and wait for its disk. The other case of that test shows the fix.
