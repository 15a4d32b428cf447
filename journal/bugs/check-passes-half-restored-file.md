# check-passes-half-restored-file

State: fixed.

Found by a model that tested the operator's tools, as a lead. It was shown later.

**How it showed.** A restore was killed at each of its syncs in turn. Twelve times the file then refused every join as half restored, and eleven of those times `check` said ok.

**Cause.** `check` asked the marks, and not the stamp that a restore clears first and sets last.

**Fix.** It asks both, through the function that a joiner calls. A backup, or a file from before a restart of the machine, still passes: the manual says that `check` works on those, and it is how one is verified.

**Test.** `test_check_passes_half_restored_file`, which failed before.
