# cut-commit-unfences-other-holders

State: fixed.

**Who found it.** A model that tested the last fixes again.

**How it showed.** A task had a helper thread append through its guard, and a silent server cut that commit short. After a revocation the task's own rows landed behind its successor's, inside its block. The release has it too.

**Cause.** The fix of [silent-server-unfences-deposed-holder](silent-server-unfences-deposed-holder.md) counts the emptied guard only for the caller of that commit. Emptying it drops the counts of its locker and its other borrowers.

**Fix.** The guard notes its locker and its borrowers, and after the release takes one more count for each. The emptied guard owns those, so dropping it gives them back with no case of its own.

**Test.** `TwoStripes.CutCommitUnfencesOtherHolders`, which was an expected failure before. The finder's script passes for the block's own task and for the loop's handlers.

**Cost.** One allocation when a commit is cut short. No tester has tried this fix.

**What failed.** The first version fenced each guard as it went. The last release then found its caller still counted, and left it waiting for the silent stripe. `Bystanders.OutlastATransaction` caught that.
