# append-says-absent-row-may-commit

State: fixed, with no test.

**Who found it.** A model that tested the operator's tools, once in about 600 runs of `fablock append --lines` under faults. It could not repeat it.

**How it showed.** The command exited with 75, which rightly means that the row is absent, but said that the holder "may still commit the row".

**Cause, by reading.** After a timeout in doubt, the command settles the token. If the row was absent, it gave the receipt's earlier error.

**Fix.** It then says that the row was not appended. The status is the same.

**Test.** None. The row's fate must be decided between the deadline and the next few reads, and no fixture can stop the command there.
