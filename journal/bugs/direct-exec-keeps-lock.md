# direct-exec-keeps-lock

State: fixed.

Found by a model that tried to break the fixes, by reading.

**How it showed.** A holder on `direct` that became a program with a writable shared mapping kept its domains.

**Cause.** After the `exec` it wore no badge, so it was not killed, and its mappings did not prove it harmless. Sparing processes without a
badge had brought this in.

**Fix.** Its presence ends with the `exec`: see [presence.md](../presence.md).

**Test.** `test_direct_exec_keeps_lock`.

**Cost.** Nothing more. Without a presence it is as before.
