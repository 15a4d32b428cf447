# flipped-plain-byte-passes-check

State: open. Nothing was built, and no whole fix is possible.

Found by a model that ran the journal's own list of known losses.

**How it shows.** By path, the disk damages a domain's plain bytes. They have no checksum, so `check` passes and the next owner reads them.

**Cause, by reading.** Only rows and the table's lines have checksums. A word server has one for each page.

**What cannot be fixed.** A holder may be killed after any word of a plain write. So in a domain that a crash has left dirty, any bytes are the result of some history with no damage, unless every write first goes to a log with a checksum. That is what a word server does.

**The other domains** could be covered, at these prices.

| Option | Price |
|---|---|
| The last peer stores a checksum of each written page as it closes the file | Peers do not record which pages they wrote, so each last close, as of one `fablock run`, reads all the plain data. A region that always has a peer is never covered |
| Each unlock stores the checksums of the pages that its hold wrote | A write of 8 bytes reads 64 lines under the lock, and so does each read that is to be checked. An extent that is full has no room for them, so the migration would have to move domains |

Rows have checksums, and so has all that goes through a server.

**Test.** `test_flipped_plain_byte_passes_check`, an expected failure.
