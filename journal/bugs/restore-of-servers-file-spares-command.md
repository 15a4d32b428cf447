# restore-of-servers-file-spares-command

State: partly fixed.

**Who found it.** A model that tested the fixes of the operator's tools.

**How it showed.** A lone server was stopped while a `fablock run` held a lock through it. `restore FILE` or `init --force FILE` on the same machine left the command running. With the file served at another address, the next `run` started beside it.

**Cause.** Only a peer that opens a file by its path stamps it, so the restore took a file that had only been served for a copy, whose seats name another's jobs. The format never opened such a file as a pool, so it saw no seats at all.

**Fix.** Both already start a server on the file, and a server refuses a copy. So a file that it serves is the original, unless its stamp shows a snapshot. The format reads the jobs at that time, and ends them before the new file takes the old one's name.
Where the server refuses the file, a restore ends the jobs whose keepers have died, as it does by URL.

**What else was weighed.** The ledger names the file's identity, which would tell a damaged original from a copy. But the first start on a copy overwrites that, and a torn copy records only its damage. So its second restore would have taken it for the original.

**Test.** `test_restore_of_servers_file_spares_command`.

**Cost.** Up to 5 s, while a keeper that is cut off is asked. A snapshot of a file that was never opened by path looks like the original, so only the keeper's answer spares its command.

**What is left.** If the server refuses the file, it may be a copy. So, as by URL, a command whose keeper lives is left to that keeper, and can go on for its lease if that one is paused. `test_restore_of_refused_file_spares_command` is an expected failure.
The fix also brought [restored-copy-kills-originals-command](restored-copy-kills-originals-command.md).
