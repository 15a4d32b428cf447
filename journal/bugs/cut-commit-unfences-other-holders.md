# cut-commit-unfences-other-holders

State: open.

**Who found it.** A model that tested the last fixes again.

**How it showed.** A task had a helper thread append through its guard, and a silent server cut that commit short. After a revocation the task's own rows landed behind its successor's, inside its block. The release has it too.

**Cause.** The fix of [silent-server-unfences-deposed-holder](silent-server-unfences-deposed-holder.md) counts the emptied guard only for the caller of that commit. Emptying it drops the counts of its locker and its other borrowers.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. The emptied guard should take all those counts with it.

**Test.** `TwoStripes.CutCommitUnfencesOtherHolders`, an expected failure.
