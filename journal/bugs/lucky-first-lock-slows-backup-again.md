# lucky-first-lock-slows-backup-again

State: fixed.

**Who found it.** A model that traced two rare failures of `test_long_queues_fail_backup`, whose backup took over 10 s on crowded cores.

**How it showed.** Beside queues of about 1.5 s, a backup usually takes 4 s. In the simulator the slowest of 141 seeds took 6.2 s, and those that needed a second round were among the slowest.

**Cause.** A round takes its patience from the wait for its first lock. If that lock comes quickly by luck, the round gives up its places in the other queues, and a later round can be misled in the same way.

**Fix.** From the second round on, the backup also goes by the holds that it has just watched in its search for long ones. The three slowest seeds of two rounds fell from 5.7, 5.8 and 6.2 s to 4.6, 4.1 and 4.7 s.

**Test.** `LongQueues.LuckyFirstLockSlowsBackupAgain`, whose seed takes more than its 6 s without the fix.

**Cost.** In a later round, writers may wait for four of the longest hold, and at most a second, where they used to wait for a doubled patience.

**What else was tried.** The same in the first round brought the slowest of 63 real backups to 5.3 s. But one slow holder then kept every writer waiting for up to 0.9 s, and `BackupsPause.DoesNotLastAsLongAsASlowHold` objected.
No measured backup came near 10 s, so it is not shown that this was the whole cause of the two failures.
