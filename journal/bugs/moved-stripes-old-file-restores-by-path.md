# moved-stripes-old-file-restores-by-path

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** One file had served two stripes, and one was moved away. `fablock restore FILE` took its stale part for the live one, and took out the rows that the stripes shared.

**Cause.** The fix of [restore-of-one-stripes-file-drops-rows](restore-of-one-stripes-file-drops-rows.md) asked only whether a stripe had ever been served there. I had taken it that the file has no other record.

**Fix.** It has: the revocations, of which every peer that closes makes one. They reach stripe 0 last, so a stripe that is behind it, or two peers ahead in a seat, has parted from it. A damaged stripe is not judged.

**What is left.** It shows nothing until a life has ended since the move, or several in one seat if stripe 0 was the one to go.

**Test.** `test_moved_stripes_old_file_restores_by_path`.

**Cost.** A restore by path reads the logs once more. A copy of a running server's file may be refused in this way, and is then restored through its URL.
