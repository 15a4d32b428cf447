# backup-to-stalled-disk-keeps-every-lock

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** The disk that a backup is written to stalls. The backup keeps every lock until that disk is back.

**Cause.** The backup wrote its file under the locks, and went on beating while that write was blocked.

| Option | Verdict |
|---|---|
| Copy into memory during the pause | Not built. Plain domains that have changed are copied whole in the pause, so the memory has no bound |
| A watchdog that unlocks | Not built. It would release holds that the blocked thread is using |
| Stop beating, and be revoked | Not built. Every domain would be dirty |
| **A thread of its own writes the file** | Chosen |

**Fix.** `WriteBehind` queues a few megabytes for that thread. If the disk stands still for a second, and the pause has lasted 2 s, the round ends, and the backup waits for the disk with no lock. Each later round allows a second more, so a slow disk still gets its backup.

**Test.** `test_backup_to_stalled_disk_keeps_every_lock`.

**Cost.** A thread, and one more copy of each byte in memory. The call cannot return until its blocked write has. The backup still reads back pages that it has just written, on its own thread.
