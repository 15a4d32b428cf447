# paused-appender-blocks-backup

State: fixed.

Found by a model that tested the operator's tools. The release has it too.

**How it showed.** A peer with a long lease was paused while it served others' offers. Every backup failed after 12 tries, though nothing changed.

**Cause.** A serving holder never counted as a long hold, since a healthy one gives way to a waiter.

**Fix.** It counts if its tail has stood still for the whole second as well.

**Test.** `test_paused_appender_blocks_backup`.

**Cost.** None. A peer that is paused while it holds the catalogue still fails backups until its lease ends, as it does creations.
