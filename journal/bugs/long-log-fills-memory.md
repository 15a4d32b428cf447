# A long log raised the memory of a stripe without columns

**Seen:** `test_returning_follower_fills_memory` failed in the full run: 1,015 to 1,138 MiB, where the manual
asks for 1 GiB. Stage 3 made it.

**Cause:** the limits on changed and passing pages followed the log's wanted length, and scattered writes make
the log grow.

**Wrong guess:** that growing a short log in haste did it alone. Without that, the mirror still took 931 MiB.

**Fix:** beyond 256 MiB of log, the limits rise only with the stripe's columns. The mirrors now take 589 to
664 MiB. That test took 25 s in three runs side by side, and 5 s alone with the larger limits. What the fix
costs scattered writes has not been timed by itself, and the main job has not been run again since.
