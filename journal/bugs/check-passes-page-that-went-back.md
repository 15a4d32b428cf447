# check-passes-page-that-went-back

State: fixed.

Found by a model that ran the journal's own list of known losses.

**How it showed.** `check` passed a column that showed 3 of its 8 confirmed rows.

**Cause.** It read only up to the tail.

**Fix.** `check` looks for a row past the tail whose epoch the record has yet to reach, and reads the record again to rule out a live writer. See [page-that-went-back-repeats-epochs](page-that-went-back-repeats-epochs.md). One lost hold looks like the draft of a holder that has not written the record yet, so only an append notices that.

**Test.** `test_check_passes_page_that_went_back`.

**Cost.** Two reads for each column.

**Wrong guesses.** The restore was changed too at first, to keep such rows. Two older tests showed that it already saves and names them, so that was undone.
