# needed-restore-leaves-command-running

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** Mirrors that had lost two disks were restored. A command whose guardians had both been killed ran on beside the next
owner.

**Cause.** Servers that are out of service may have a copy, whose seats name the original's jobs. So a restore through them ended none.

**Fix.** It ends those whose keeper has died. Such a job holds no lock in the original either, and a keeper that lives ends its own.
`init --force` had the same guard, and does the same.

**Test.** `test_needed_restore_leaves_command_running`.

**Cost.** None.
