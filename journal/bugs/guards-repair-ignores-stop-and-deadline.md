# guards-repair-ignores-stop-and-deadline

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** A writer died in a transaction while another peer was paused in a creation. The next `guard.read()` waited for that peer despite a `Stop`, and a peek
despite its timeout.

**Cause.** The repair takes the catalogue's lock with no deadline, and an interruption ended only waits that had one.

**Fix.** A wait for the catalogue can always be interrupted, and a peek passes its deadline on. That was not enough: Python kept the interpreter's lock for a small read,
so the thread that was to request the stop never ran. A guard that has a commit to finish now lets go of it.

**Test.** `test_guards_repair_ignores_stop_and_deadline`. It needs luck to meet the bug, and none to pass.
