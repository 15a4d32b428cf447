# unfilled-old-machine-ousts-moved-mirror

State: fixed, while the moved mirror runs.

Found by a model that followed every recipe in the manual.

**How it showed.** A mirror was moved, and its old machine's unit started again. If the old file was unfilled or gone, the old machine took the number back, and the new mirror stopped for good. No row was lost.

**Cause.** A mirror that heard of its replacement gave way only if it was running or had a mirrored log.

**Fix.** It also gives way if its disk came with a start at this address.

**Test.** `Losses.UnfilledOldMachineOustsMovedMirror`.

**An old machine with no file.** We had thought that nothing tells it from a move back, which is the same command in the same state. That is true, but the two need not be told apart if the start is refused only when it would do harm.
So a start with no file exits with 64 if a mark beside its path shows that the region was served there, and the mirror answers at another address. `test_old_machine_with_no_file_ousts_moved_mirror` shows that.

**Cost.** To move a mirror back while its present server runs, stop that first or give `--moved`. An old unit that starts while the moved mirror is down still takes the number.
