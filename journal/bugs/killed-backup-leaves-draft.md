# killed-backup-leaves-draft

State: fixed.

Suspected by a model that read the code, and shown by the model that fixed it.

**How it showed.** A backup that was killed left `FILE.partial-NUMBER`, which is as large as the rows that it had copied. Nothing ever deleted it.

**Cause.** The draft needs a name, since it is opened again and has a mark, and only its own process removed it.

**Fix.** A backup holds a lock on its draft from before it writes the label. The next one in that folder deletes that user's drafts which have a label and no lock.

**Test.** `test_killed_backup_leaves_draft`, which also sees that a paused backup keeps its own.

**Cost.** A backup lists its folder. On a shared file system whose locks do not reach other machines, it can make another machine's backup fail.
