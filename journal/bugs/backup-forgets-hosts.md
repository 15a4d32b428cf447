# backup-forgets-hosts

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a backup of a `direct` region was restored, only the host that had made it got seats.

**Cause.** The copy was formatted with no list of hosts.

**Fix.** It gets the original's. A region that named none still goes to the machine that copies it, or a backup could never be used on another.

**Test.** `test_backup_forgets_hosts`.

**Cost.** None.
