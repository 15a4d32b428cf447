# restarted-container-misses-disks-rollback

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A container's peer had five rows confirmed just after a snapshot of the region's disk, and was killed. The disk went back. The next container had the same state folder and a new `/dev/shm`, and was told nothing.

**Cause.** Each write is counted in memory, and the state folder hears of the count twice a second.

**What was tried.** Take run A, in which the container is killed at the moment of the snapshot, and run B, in which it confirms a row first and is killed before its next visit to the state folder. After the rollback the file, its mark and the state folder are the same in both, and the memory is empty in both. The next peer must go on after A, which is a plain killed container. So it goes on after B. Only a write to the state folder before each confirmation makes the two differ. That was built once, and [a frozen](frozen-state-disk-revokes-peers.md) or [failed](failed-state-disk-kills-peers.md) home disk then cost every peer its locks. The part that differs is caught: a snapshot that is more than a second old, and any snapshot if `/dev/shm` lasts, now under any user, path or state folder.

**Fix, in part.** A write now wakes the marks' thread, which copies the counts of writes into the state folder's mark. Nobody waits for that. It then rests for 50 times as long as that took, and at most 20 ms. So only the writes of the last few milliseconds have no witness, where it was up to a second. It costs a busy peer about 2% of a core, and an idle one a wake-up for each heartbeat.

That does not cure the first scene, whose snapshot, rows and kill all fall within one rest: it failed 8 times of 8.

**What else was built.** A confirmation can wait for that thread, for at most 20 ms. Times are for an append from Python on ext4, on a crowded machine:

| Which confirmations wait | The first scene | An append | Beside 8 busy programs on 4 cores |
|---|---|---|---|
| None, as now | Failed 8 of 8 | 16 µs | 46 µs |
| All | Passed 8 of 8 | 55-63 µs | 178 µs |
| One in each millisecond | Passed 8 of 8 | 19 µs | 45 µs |

Neither is whole. Each must give up when the state folder's disk stalls, or [peers stall with it](frozen-state-disk-revokes-peers.md), and the second leaves the last millisecond. Both passed the test of a frozen state folder. They were left out because they put a wait for another thread into every hold on a disk, and the tests that judge times had not been run against that. So this is a fix left to finish, and not one that has failed.

**Test.** `test_restarted_container_notices_writes_between_two_visits` is for that part. `test_restarted_container_misses_disks_rollback` is the expected failure.
