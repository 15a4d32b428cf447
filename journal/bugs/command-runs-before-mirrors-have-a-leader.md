# command-runs-before-mirrors-have-a-leader

State: open.

Found by a model that [repeated the tests under the sanitizers](../flaky-tests-under-sanitizers.md).

**How it showed.** Under `tsan`, a `fablock cat` inside `fablock cluster` found no leader. It also happens in the release build, with no fault.
For a file with 1 GB of rows, `fablock cluster FILE --mirrors 3 --peers 1 -- sh -c 'fablock ls $FABLOCK_REGION'` had its `ls` exit with 69 after 3 s, while two mirrors were being filled.
The cluster ends with its command, so a second try failed too. With a new region, `ls` succeeded within 0.6 s.

**Cause.** `run_cluster` starts its peers once every server listens, and does not wait for a leader. `run`, `append` and the library wait 30 s for one, and the other commands 3 s.

The manual gives those times, and does not say that a cluster is ready when its command starts. So no written promise is broken, and nothing is lost, but a sound command fails on a healthy cluster.

**What was tried.** No fix, for lack of time. `cluster` could wait for each stripe's leader, as long as a signal or `--seconds` still ends it, and a command can still restore mirrors that will never have one.
A command can itself wait until `fablock status` shows the leaders.

**Test.** `test_command_runs_before_mirrors_have_a_leader`, an expected failure that may pass. It pauses two mirrors instead of filling them.
