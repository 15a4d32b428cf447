# format-under-run-kills-itself

State: fixed.

Found by a model that tried to break the fixes. The release has it for `restore URL`, and for `init` on `direct`.

**How it showed.** `fablock run R d -- env -i fablock init --force R` was not refused. It was killed half way, and left the region out of use.

**Cause.** The fix of [restore-under-run-kills-itself](restore-under-run-kills-itself.md) knew its own job by `FABLOCK_HELD`. Victims are found by their mark and their descent, which `env -i` leaves.

**Fix.** One rule for both. `is_in_an_old_job` reads the seats, and looks for their jobs' marks on this process and its ancestors. The environment plays no part.

**Test.** `test_format_under_run_kills_itself`, seen to fail first. The finder's script passes. No new tester has tried.
