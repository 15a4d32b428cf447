# ruined-name-blocks-every-backup

State: partly fixed.

It is what the fix of [damaged-name-blocks-every-backup](damaged-name-blocks-every-backup.md) left.

**How it showed.** Two bits of one name were flipped. Every backup failed with `corrupt` until the region was restored.

**Cause.** The backup could mend only one wrong bit of an entry, and only if the domain's record agreed.

**Fix.** A backup needs a domain's extent, generation and origin, and not its name. The domain's own stripe has a copy of the extent, whose checksum proves the generation. `MendedEntries` now makes a stand-in for a ruined name or state from that copy.
The damage goes back into the backup at the end, as before, so the restore weighs the same evidence.

**The origin.** We had thought that a backup must find a ruined origin from the rows, as the restore does. It need not: it copies a damaged domain's extent whole, so any origin will do. The origin matters only for the lines at the tail, which
decide a row for several columns that a writer left unfinished. If the record shows such a writer, the backup still fails, since it might otherwise keep half of that row.

**What is left.** That case has [since been fixed](old-death-and-ruined-origin-block-backups.md). An entry whose copy of the extent is lost too remains, since nothing then says where the domain lies.

**Test.** `test_ruined_name_blocks_every_backup`.

**Cost.** None for a sound catalogue.

**A test of the fix.** A model that had not written it backed up nine kinds of domain with a ruined origin, by path, on `direct` and served. All 27 were restored as they were.
What is left is wider than we had thought: [old-death-and-ruined-origin-block-backups](old-death-and-ruined-origin-block-backups.md).
