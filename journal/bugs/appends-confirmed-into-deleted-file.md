# appends-confirmed-into-deleted-file

State: open.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A region's file was deleted under a peer, and 197 more appends were confirmed in the next 246 ms.

**Cause.** Peers look for their file every 250 ms.

**Fix.** None has been built. Only a system call between each commit and its receipt would close that. The rows just before the deletion are lost in the same way, and [a new format of that name waits](recreated-file-runs-two-commands.md) until the old peers have noticed. A file that is moved over the old one does not.

**Test.** `test_appends_confirmed_into_deleted_file`, an expected failure.
