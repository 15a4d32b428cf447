# unfilled-old-machine-ousts-moved-mirror

State: partly fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A mirror was moved, and its old machine's unit started again. If the old file was unfilled or gone, the old machine took the number back, and the new mirror stopped for good. No row was lost.

**Cause.** A mirror that heard of its replacement gave way only if it was running or had a mirrored log.

**Fix.** It also gives way if its disk came with a start at this address.

**Test.** `Losses.UnfilledOldMachineOustsMovedMirror`.

**Cost.** None.

**What is left.** An old machine with no file. The manual's way to move a mirror back is that same command, in that same state, so no rule can tell the two apart. To demand a flag, or that the other be stopped first, would break that recipe.
`test_old_machine_with_no_file_ousts_moved_mirror` shows it.
