# submitted-row-ends-unknown

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A sender was paused in a commit, four later holders were killed, and the column was truncated. Its rows ended `unknown`. In a dataset packing does the truncating, so nobody had to drop a row.

**Cause.** The log kept three cuts.

**Fix.** Older cuts spill into the redo area. See [tokens.md](../tokens.md).

**Test.** `Doubts.SubmittedRowEndsUnknown`, with the pause at every step.

**Cost.** Format 3. A horizon remains, at about 8,000 crashes.
