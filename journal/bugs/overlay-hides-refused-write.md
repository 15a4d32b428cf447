# overlay-hides-refused-write

State: fixed.

Found by a model that reran older cases and read the manuals of what the code uses.

**How it showed.** A region lay on an overlay above ext4, as in a container's root. The disk refused one page. No peer stopped, and once the kernel had dropped the page, the next owner read the earlier bytes with no notice.

**Cause.** Peers asked by `sync_file_range`, which the kernel answers from the overlay's own file. That has no pages and no errors.

**Fix.** On an overlay a thread asks by `msync` of a page past the file's end, which reaches the file beneath and writes nothing. [Refused writes](../refused-writes.md) has the options.

**Test.** `test_overlay_hides_refused_write`, with two peers, and another program that takes the error first.

**Cost.** On an overlay each open file has one more thread, and the disk is asked to flush about ten times a second for each region. A join and a close wait for such a flush.

**What is left.** The question waits for the disk, so a slow disk delays the peers' stop past 250 ms.
