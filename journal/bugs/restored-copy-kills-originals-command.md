# restored-copy-kills-originals-command

State: partly fixed.

**Who found it.** A model that tested the latest fixes. It came with the fix of [restore-of-servers-file-spares-command](restore-of-servers-file-spares-command.md).

**How it showed.** A lone server was stopped while a `fablock run` held a lock through it. Its file was copied, and the copy was restored, which spared the command. A second restore or a format of the copy then waited 5 s and killed it. A copy that `backup` had made did not. By path, the second restore of a copy killed a command whose keeper was paused.

**Cause.** A restore left the occupants' lines, unswept, so the restored copy still named the original's jobs, and now counted as an original itself. Only a keeper's answer spares its job, and one whose server is down cannot answer.

**Fix.** A restore takes every job out of its seat, once it has ended or spared it. It does so before it rewrites the table, in case it is cut short, and again afterwards, for a header that had to be mended first.

**What was weighed.** A file that was wrongly taken for a copy now forgets its own jobs. But the first peer's sweep always did that, so only a second restore with no peer in between loses anything. Fewer files are [taken for copies](restore-of-servers-file-spares-command.md) now, too.

**Tests.** `test_restored_copy_kills_originals_command` and `test_restored_copy_by_path_kills_originals_command`.

**Cost.** Two more reads of the seats in each restore.

**What is left.** By reading, a restore by path that is killed just after it has stamped the copy, and before those lines are written, leaves the old state. To spare the jobs of every half restored file would let an original's overlap.
