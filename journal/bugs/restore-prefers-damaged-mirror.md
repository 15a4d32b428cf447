# restore-prefers-damaged-mirror

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leader found a bad page while it filled a replaced disk. The restore that followed went on from that leader, and wiped the only
good copy of the page.

**Cause.** The restore took the longest log, and of equal ones the lowest number. Reports did not say that a file was damaged.

**Fix.** They do now, and a sound file wins a tie. Terms that a damaged mirror opened and never used do not count as a lead. If it really is ahead,
each file has something that the other lacks: the restore is refused, and the message says to move one of them away.

**Test.** `Losses.RestorePrefersDamagedMirror` and `Losses.ADamagedMirrorThatIsAheadLeavesTheChoiceToTheOperator` in `tests/mirror/losses_test.cpp`.

**Cost.** One bit in a report. The two files are not merged. Damage that the restore itself is the first to find is reported as a loss, as before.
