# settle-names-another-row

State: fixed.

Found by a model that tested the core.

**How it showed.** `fablock settle --json` printed the position of a different row, for rows that had shared a commit.

**Cause.** Every call of a commit got the commit's token, whose position is that of its first row.

**Fix.** Each call's token has its own first row's position, and the command prints what settling finds. Of an offer that was never answered only the parcel's first row can be found, so a call that came later in its parcel has a flag in its token, and its position is printed as null.

**Test.** `test_settle_names_another_row` in `tests/bugs/test_tokens.py`.

**Cost.** None. A token of the last release still gives its commit's first row.
