# unseen-disk-error-loses-confirmed-row

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** With no `/sys`, the last peer was killed, the disk refused its row's pages, and another program's sync took the error. The next peer closed the file as sound. The row was gone once the kernel dropped its cache.

**Cause.** Where the disk has no count of errors, a file that was not closed was believed, and nobody wrote its pages again.

**Fix.** A peer that cannot know what happened before it joined has every cached page of the file written again. A restore and a server's first start do the same. [Refused writes](../refused-writes.md) has the rule.

**Test.** `test_unseen_disk_error_loses_confirmed_row`, for four kinds of successor, and `test_a_paused_peer_is_not_counted_on_to_hear_of_a_refused_write`.

**Cost.** Off ext4, or with no `/sys`, all cached pages of the file are written once more after each time that its last peer did not close it. The join gives that at most 100 ms, a thread does the rest, and the last close waits for it. On btrfs the rewritten pages no longer share space with snapshots.

**What is left.** A refused page that the kernel has dropped before that is lost with no notice. [Refused writes](../refused-writes.md) shows that nothing is left to tell. `test_hidden_write_back_goes_unnoticed_without_a_count` is its expected failure.
