# append-prints-position-zero

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** `fablock append --json` was paused past its `-w` while its row was offered. It settled the row, exited 0, and printed position 0.

**Cause.** It took only the outcome from settling, and kept the doubtful receipt.

**Fix.** It takes the position too, and prints that row's own token.

**Test.** `test_append_prints_position_zero` in `tests/bugs/test_tokens.py`.

**Cost.** None.
