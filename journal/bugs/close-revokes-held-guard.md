# close-revokes-held-guard

State: fixed.

Found by a model that tested the core.

**How it showed.** A program closed its table while a `submit_all` row waited for another peer's lock. Its healthy guard was revoked, and the domain went to a standby as dirty.

**Cause.** The row's task waited 10 s at a time, and did not hear of the close. A second later the close ended the life, to make the task return.

**Fix.** The close stops the waits of such tasks, and of those that settle a row.

**Test.** `test_close_revokes_held_guard`.

**Cost.** None.
