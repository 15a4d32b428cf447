# full-logs-deadlock-after-restart

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Two mirrors filled their logs on full disks, and all three restarted with room. The stripe served nobody.

**Cause.** A mirror trims its log only up to what it has applied. After a restart Raft commits nothing until the new leader's first entry is stored, and those logs had no room for it.

**Fix.** A congested mirror also applies what all three have stored, as they have told the current leader. Every later leader has such an entry, and so it cannot be replaced. A disk that goes back to another entry there cannot lead either: it must first
reach the last entry that the others report, which is of this term. A restart needs all three anyway. The library hears of no entry as forgotten before it has committed it.

Storing the committed index was the other way. It changes the hard state, and a power loss just after the log fills would still find it too low.

**Test.** `Strain.FullLogsDeadlockAfterRestart`. `test_full_logs_deadlock_after_restart` passes too, but its logs [no longer fill](uneven-disks-hang-mirrors.md).

**Cost.** None. The mirrors' search found no violation in 400 new seeds, nor in 500 with two losses. `spec/mirror.pml` does not have this rule.
