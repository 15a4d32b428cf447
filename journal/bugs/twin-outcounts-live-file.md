# twin-outcounts-live-file

State: fixed.

Found by a model that looked for [inspected-old-copy-outcounts-live-file](inspected-old-copy-outcounts-live-file.md) in files that are opened by path.

**How it showed.** A file was copied before anybody had joined it, and both were used. The busier one was moved over the other, and was accepted without that one's writes and epochs.

**Cause.** Neither needed a restore, so they shared a pool id and a restore number, and only their counts were compared.

**Fix.** The marks name the file that they counted: see [Copies that have parted](../latest-copy.md#copies-that-have-parted).

**Test.** `test_twin_outcounts_live_file`.

**Cost.** None.
