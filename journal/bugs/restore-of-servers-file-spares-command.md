# restore-of-servers-file-spares-command

State: partly fixed.

**Who found it.** A model that tested the fixes of the operator's tools.

**How it showed.** A lone server was stopped while a `fablock run` held a lock through it. `restore FILE` or `init --force FILE` on the same machine left the command running. With the file served at another address, the next `run` started beside it.

**Cause.** Only a peer that opens a file by its path stamps it, so the restore took a file that had only been served for a copy, whose seats name another's jobs. The format never opened such a file as a pool, so it saw no seats at all.

**The first fix.** Both already start a server on the file, and a server refuses a copy. So a file that it served counted as the original, unless its stamp showed a snapshot. That left out every original that a server refuses, as for a lost mark or for damage. It also brought [restored-copy-kills-originals-command](restored-copy-kills-originals-command.md).

**Fix.** Both now open the file's store first, which writes nothing, and ask its ledger which file was last served: see `server/io/original_file.hpp`. The format reads the jobs from that store, log included, and ends them before the new file takes the old one's name. Either is refused under one of those jobs.

**A wrong guess.** We had rejected the ledger, in the belief that the first start on a copy overwrites its home. A test that tried to set that scene showed that a lone server never starts a store that it refuses. Only a salvage does, and it notes a fault in the same write.

**Tests.** `test_restore_of_servers_file_spares_command`, `test_restore_of_refused_file_spares_command`, `test_killed_servers_refused_file_is_told_from_its_copy` and `test_refused_file_is_not_restored_under_its_own_run`.

**Cost.** Up to 5 s, while a keeper that is cut off is asked. The log is read once more. A snapshot of a file that was never opened by path looks like the original unless its marks remember later state, so only the keeper's answer spares its command.

**A file that went back by itself.** A snapshot of a volume has the file and the mark beside it from one moment. So if that very mark has counted further than the file, on the same device, the file is the original, and its jobs are ended. A condemned mark does not count, since a client may have condemned a snapshot's. `test_restore_of_file_that_went_back_spares_command` is the test. It costs one more read of the log, for an old file only. A copy of a volume that was not made at one moment can pass for the original, and then only its keeper's answer spares a command.

**A file that went back with its mark.** Take a served file whose disk is put back to a snapshot, and a snapshot of it that is mounted in its place while the original is served from another mount. Both have the same inode, birth time and bytes, and the marks are the same. Only the volume differs. So a lone server that accepts a file now stamps it with a hash of the file, its volume and the boot id. An old file whose stamp still fits is the original, and its jobs are ended.

We had thought that this needed a field in the ledger. But the word need not outlast a restart, which ends every job, so the file's first page will do. A server that refuses a snapshot must not stamp it. `test_restore_of_disk_that_went_back_spares_command` is the test.

**What is left.** No older file names a job that began after it, so nothing there can find that job. And a file on which a restore was cut short may be a copy. So, as by URL, such a command is left to its keeper, and can go on for its lease if that one is paused or cut off. `test_restore_of_file_from_before_the_run_spares_command` is an expected failure.
