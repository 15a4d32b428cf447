# joint-rows-and-truncations-hang-distant-reader

State: fixed.

**Who found it.** A model that tested promises 4 and 5.

**How it showed.** A column got `append_all` rows and truncations faster than a reader's round trip. That reader's `bounds` hung, whatever its timeout.

**Cause.** The copy of one moment was thrown away if the row at its tail named a decider, since the live record had moved by then.

**Fix.** The copy's head goes with the later of its own tail and one that the call has already seen committed. No head moves between a decision and the write of the
record, so that pair was true at some moment of the call.

**Test.** `test_joint_rows_and_truncations_hang_distant_reader`.

**Cost.** It saves round trips.

**What else was tried.** The loop still has no deadline of its own. It goes round only if the copy meets a truncation or a transaction in the middle.
