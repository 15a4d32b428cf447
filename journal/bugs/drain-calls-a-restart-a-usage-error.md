# drain-calls-a-restart-a-usage-error

State: fixed. It lost nothing.

Found by a model in [the check of stage 3](../check-of-stage-3.md).

**How it showed.** One of four machines was drained while another was restarting. The command exited with 64, and said "a stripe needs three machines, and 2 would remain. Add one first". Three would have remained, and the same command worked a moment later.
The line before does say that the other machine does not answer. But a script that tries again after 69 or 75 gives up, and the advice is wrong.

**To reproduce it.** Run the example in `docs/growing.md` as far as its `rebalance`. Kill the third machine, and drain the fourth.

**Cause.** The refusal in `src/cli/rebalance/plan.cpp` counted only the machines that answer.

**Fix.** It exits with 69 and names the absent machines, if there would be three with them. It still exits with 64 if there would not.

**Test.** `test_what_cannot_be_done_is_refused_and_changes_nothing` has gained both cases.
