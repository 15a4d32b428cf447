# unused-file-makes-peer-close-right-one

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** A peer joined while stripe 1 was out, and rightly refused the unused copy that was then served. When the right file was served, that peer made it refuse everybody as an old disk, until a restore.

**Cause.** The fix of [newcomer-keeps-stripes-refusal](newcomer-keeps-stripes-refusal.md) asks again. I had thought that as safe as opening the table anew, but the attach carried the position and term that the refused file had given.

**Fix.** Until a stripe has passed its check, a client accuses no server of it, and each welcome replaces what it has heard. Forgetting at the failure alone would miss the links that attach while they wait for the verdict.

**Test.** `test_unused_file_makes_peer_close_right_one`.

**Cost.** None: such a client has read and written nothing there.
