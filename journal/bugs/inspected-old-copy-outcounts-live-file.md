# inspected-old-copy-outcounts-live-file

State: fixed.

Found by a model that tested the fixes of moved copies.

**How it showed.** An old copy was served elsewhere with `--moved`, and a peer had it open for some seconds. Moved over a lightly used live file, it was accepted, and granted epoch 2 after 4.

**Cause.** A count orders two states of one history. These two had parted, and heartbeats raised the copy's count past the mark's.

**Fix.** A mark names the start of the server that took the last write, and the file must have had that start up to that count: see [Copies that have parted](../latest-copy.md#copies-that-have-parted).
Giving a moved file a number had [made this worse](looked-at-old-copy-outranks-live-file.md).

**Test.** `test_inspected_old_copy_outcounts_live_file`. `test_a_server_that_was_moved_away_may_come_back` is its control.

**Cost.** 16 bytes of the ledger for each start, and the mark's spare word. A copy that has been started 200 times elsewhere is still judged by its count.
