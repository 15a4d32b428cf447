# hush-outruns-deadline

State: fixed.

Found by a model that tried to break the fixes of backups, `run` and the sweep.

**How it showed.** While a backup was paused in its hush, a leader's `grow` with a timeout of 0.1 s took 5.05 s.

**Cause.** A guard's calls wait for the hush with no deadline, and `grow` is the one that has one.

**Fix.** `grow` first waits for the hush itself, until its deadline.

**Test.** `Hushed.HushOutrunsDeadline`.

**Cost.** None.
