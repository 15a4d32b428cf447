# restarted-container-misses-disks-rollback

State: partly fixed. It is left only while the state folder, or the thread that writes to it, stalls.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A container's peer had five rows confirmed just after a snapshot of the region's disk, and was killed. The disk went back. The next container had the same state folder and a new `/dev/shm`, and was told nothing.

**Cause.** Each write is counted in memory, and the state folder hears of the count twice a second.

**What was tried.** Take run A, in which the container is killed at the moment of the snapshot, and run B, in which it confirms a row first and is killed before its next visit to the state folder. After the rollback the file, its mark and the state folder are the same in both, and the memory is empty in both. The next peer must go on after A, which is a plain killed container. So it goes on after B. Only a write to the state folder before each confirmation makes the two differ. That was built once, and [a frozen](frozen-state-disk-revokes-peers.md) or [failed](failed-state-disk-kills-peers.md) home disk then cost every peer its locks. The part that differs is caught: a snapshot that is more than a second old, and any snapshot if `/dev/shm` lasts, now under any user, path or state folder.

**A first fix, since replaced.** A write wakes the marks' thread, which copies the counts of writes into the state folder's mark. Nobody waits for that. It then rests for 50 times as long as that took, and at most 20 ms. So only the writes of the last few milliseconds have no witness, where it was up to a second. It costs a busy peer about 2% of a core, and an idle one a wake-up for each heartbeat.

That does not cure the first scene, whose snapshot, rows and kill all fall within one rest: it failed 8 times of 8.

**What else was built.** A confirmation can wait for that thread, for at most 20 ms. Times are for an append from Python on ext4, on a crowded machine:

| Which confirmations wait | The first scene | An append | Beside 8 busy programs on 4 cores |
|---|---|---|---|
| None | Failed 8 of 8 | 16 µs | 46 µs |
| All | Passed 8 of 8 | 55-63 µs | 178 µs |
| One in each millisecond | Passed 8 of 8 | 19 µs | 45 µs |

Neither is whole. Each must give up when the state folder's disk stalls, or [peers stall with it](frozen-state-disk-revokes-peers.md), and the second leaves the last millisecond. Both passed the test of a frozen state folder. The second rests on a clock even when all is well, so the first was finished.

**Fix.** `Fabric::complete()`, which comes before every confirmation, waits until the marks' thread has copied the counts of all earlier writes (`WriteWitness`). The thread no longer rests. The heartbeat rings for it and does not wait. A wait is given up after 10 ms, and then nobody waits until the thread is back. Nor does anybody after three rounds in a row of over 1 ms, until one is quick, or a slow home folder would add its delay to each step of a reclaim.

So a frozen state folder costs the calls that are under way 10 ms, once. That wait does not look at the call's deadline: a try has none to spare, and would never have a witness.

**Cost.** An append from Python on ext4, in three runs each at a load of 120 on 32 cores:

| | Median | Mean | p99 |
|---|---|---|---|
| Before | 13-14 µs | 15-16 µs | 71-86 µs |
| After | 49-53 µs | 84-119 µs | 360-554 µs |

A region in memory, a DAX device and a server's clients pay nothing.

**What is left.** Writes that are confirmed while nobody waits have no witness. By the argument above, the only cure is to stall with the state folder.

**Test.** `test_restarted_container_misses_disks_rollback` wants 30 appends in a row that the mark knows of when they return, and then the refusal. It had one append, which a starved thread would fail by luck. `test_restarted_container_notices_writes_between_two_visits` is for the writes that nobody waits for. `test_stalled_state_folder_misses_disks_rollback` is the expected failure.
