# expiry-after-restore-fails-caught-up-reader

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A loss of power kept a time mark and not its rows. After the restore the mark expired, and a reader that had read every row was told `truncated`.

**Cause.** A drop stopped short of a restore's gap only if its row lay beyond the gap, and not inside it.

**Fix.** Any drop in a dataset that has a gap stops at the end of the last row that it takes. That covers `drop_before` with a lost row's number too.

**Test.** `RestoredRetention.ExpiryAfterRestoreFailsCaughtUpReader`.

**Cost.** Such a drop reads a few more headers.
