# drain-calls-a-restart-a-usage-error

State: open, with no test. It loses nothing.

Found by a model in [the check of stage 3](../check-of-stage-3.md).

**How it showed.** One of four machines was drained while another was restarting. The command exited with 64, and said "a stripe needs three machines, and 2 would remain. Add one first". Three would have remained, and the same command worked a moment later.
The line before does say that the other machine does not answer. But a script that tries again after 69 or 75 gives up, and the advice is wrong.

**To reproduce it.** Run the example in `docs/growing.md` as far as its `rebalance`. Kill the third machine, and drain the fourth.

**Cause.** The refusal in `src/cli/rebalance/plan.cpp` counts only the machines that answer.

**What would mend it.** Exit with 69 and name the absent machines, as `rebalance` does, if there would be three with them.
