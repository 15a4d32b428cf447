# inspected-old-copy-outcounts-live-file

State: open.

Found by a model that tested the fixes of moved copies.

**How it showed.** An old copy was served elsewhere with `--moved`, and a peer had it open for some seconds. Moved over a lightly used live file, it was accepted, and granted epoch 2 after 4.

**Cause.** A count orders two states of one history. These two had parted, and heartbeats raised the copy's count past the mark's.

**Not fixed.** Giving a moved file a number [made this worse](looked-at-old-copy-outranks-live-file.md). What is left to try: the mark keeps the name of the last term, and a file must have that in its lineage, as it must for a client. There was no time to build it.

**Test.** `test_inspected_old_copy_outcounts_live_file` is an expected failure.
