# check-passes-refused-file

State: fixed.

Found by a review of 354f4fdc.

**How it showed.** After one flipped bit in a file's boot stamp, `fablock check` said ok, and every join was refused.

**Cause.** `check` had its own list of tests, which was a part of those that a join runs. It left out the rest on purpose, so that a copy or a file from before a restart could be checked.

**Fix.** It calls the join's own function, and reads every word of the control plane that a joiner reads. Only a backup is let off, and `check` says that it is one. Any other copy now has one fault, and the rest of it is still checked.

**Test.** `CheckAndJoin`, which flips bits of the label, the stamp and the control plane, on both back ends, in a file that has been used and in one that has not.
