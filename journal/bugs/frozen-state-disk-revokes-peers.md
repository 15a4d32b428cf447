# frozen-state-disk-revokes-peers

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** The disk of the state folder was frozen for 3 s, and the peers of a region on a healthy disk lost their locks.

**Cause.** The second mark was mapped, so that it could count each write. Every write, heartbeats too, stored to that disk's page.

**Fix.** A file that is opened by path needs a restore after every boot, so the witness of its writes need only last for one. They are now counted in a twin of the second mark in `/dev/shm`.
The state folder hears of the visits twice a second from a thread of its own, which only a close waits for.

| Other option | Why not |
|---|---|
| Keep the mapping, and spare the heartbeat | Callers still stall, and [a failed disk still raises SIGBUS](failed-state-disk-kills-peers.md) |
| Only the thread | A snapshot from just before the last peer's death passes again |
| Only the twin | A container's `/dev/shm` goes with it, so all its writes since the join would have no witness |

**Test.** `test_frozen_state_disk_revokes_peers` in `tests/bugs/test_marks.py`. `test_a_peer_that_stays_keeps_the_second_mark_up` covers the thread.

**Cost.** A thread for each open file on a disk, and two pages of `/dev/shm` for each region and user. If a container is killed, and the disk goes back by less than a second, that is no longer noticed.
In return writes are counted whatever file system the state folder has.

**What is left.** Joins, closes and word servers still wait for that disk.
