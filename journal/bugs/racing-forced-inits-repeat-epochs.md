# racing-forced-inits-repeat-epochs

State: fixed.

Found by a model that tested the core.

**How it showed.** Two scripts each ran `init --force` and then a job. Both jobs got one epoch.

**Cause.** The floors were worked out before the format had its lock, and kept when it found another table there. A table that had granted nothing yet got no margin, though its peers ran on.

**Fix.** Under its lock, a format compares the label, the restore number and the floor with what they were before it looked, and looks again if they differ. Looking under the lock would deadlock: a stopped server's file is read through a server,
which takes that lock. Through a URL it reads the table once more after it has shut everybody out. Every replaced table gets the margin.

**Test.** `test_racing_forced_inits_repeat_epochs` in `tests/bugs/test_restore_notes.py`. It stops one format after its look, and lets a format, a restore or a first grant by.

**Cost.** Epochs start above 2^32 after any forced format.
