# follower-never-passes-large-row

State: fixed, and never released.

Found by a model that recorded clients' calls.

**How it showed.** A follower gave nothing more of a column once it met a row of over 16 MiB that took half a second to read.

**Cause.** A slow read had 250 ms, so that a silent server would not stop the other columns. A timeout threw its progress away.

**Fix.** It also gets the time that the column's new bytes take at a megabyte a second.

**Test.** `test_follower_never_passes_large_row`.

**Cost.** The other columns wait while that row is read.
