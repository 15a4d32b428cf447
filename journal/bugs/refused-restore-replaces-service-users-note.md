# refused-restore-replaces-service-users-note

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** Root put its own backup in the place of a service user's file, and restored it. That was refused with 71, since the mark's owner could not write the new file. But the note had been replaced by one of root's, which the service could not read.

**Cause.** A restore proves that it can write the notes by replacing them, with the access of the region's file. It looked at the mark only after that.

**Fix.** It looks at the mark first. The refusal is right, since a mark of a user who may not write the region cannot be believed. Its advice was to remove the mark, or to give it to root. It now says first to give both one owner, and the manual's recipes do that before the restore.

**Test.** `test_refused_restore_replaces_service_users_note`.

**Cost.** None.
