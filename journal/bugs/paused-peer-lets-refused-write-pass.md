# paused-peer-lets-refused-write-pass

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** As [other-programs-sync-hides-failed-write-back](other-programs-sync-hides-failed-write-back.md), but the writer was paused, or a reader's lock passed for a peer. The next peer joined and closed the file, and the write was gone.

**Cause.** A joiner left the matter to any peer that seemed to be there.

**Fix.** It waits for up to 2 s until some peer has vouched for the latest warning, and is refused otherwise. That is less code too: no peer now has a gap that it cannot speak for.

**Test.** `test_paused_peer_lets_refused_write_pass`.

**Cost.** If ext4 warns while every peer is paused, newcomers are refused until one resumes.
