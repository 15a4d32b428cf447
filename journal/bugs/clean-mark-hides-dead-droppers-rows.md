# clean-mark-hides-dead-droppers-rows

State: fixed.

**Who found it.** It was among the known issues, with no record of its finder.

**How it showed.** A peer died while it dropped a dataset's rows, and a writer marked the dataset clean before the sweep. The rows stayed in the file until the next
drop.

**Cause.** Before the first block had moved, the dirty notice was the only sign of an unfinished drop.

**Fix.** The heads have one more word, which a drop sets to the first row once it has moved the first block and cleared the log. The search for leftovers compares
the two. The erasing of the log is also no longer left to a chore, which the erasing of the blocks could replace.

**Test.** `RetentionsLeftovers.CleanMarkHidesDeadDroppersRows`.

**Cost.** One more write in each drop. A dataset of an earlier format lacks the word, so the first death has it looked at once.

**What else was tried.** Locking every dataset that has ever dropped a row, after every death, needs no new word. It was not built, since one crash would then slow
every short program again.
