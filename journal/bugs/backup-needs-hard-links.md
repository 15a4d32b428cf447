# backup-needs-hard-links

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** On a file system with no hard links, `backup` copied everything, failed, and deleted the copy.

**Cause.** It used `link` to take a name without replacing a file.

**Fix.** If `link` fails, it claims the name with an exclusive create, and renames the copy over that. A rename that refuses to replace is missing on the same kinds of file system.

**Test.** `test_backup_needs_hard_links`.

**Cost.** A kill between those two calls leaves an empty file of that name.
