# deleted-name-waits-for-stranger

State: fixed.

Found by a model that tested the core.

**How it showed.** A worker's handle outlived its domain. Another domain got the same index and was held, and the worker's `lock` waited for it instead of failing with
`deleted`.

**Cause.** The stamp was looked at only after the grant.

**Fix.** A waiter that sees a stranger's stamp leaves the queue and asks the catalogue. If the stranger is held by the worker's own peer it never sees a record, so
opening the new domain marks the old handle.

**Test.** `test_deleted_name_waits_for_stranger`, both ways.

**Cost.** None.
