# ctrl-c-waits-for-last-look

State: open.

Found by a model that tried to break the fixes of backups, `run` and the sweep.

**How it showed.** Ctrl-C acted 0.9 s late in a `Table.close()` that was taking its last look at a silent holder.

**Cause.** The look came with the fix of [short-lived-programs-never-free-silent-holder](short-lived-programs-never-free-silent-holder.md). It ends at an interruption, but Python lets go of the table's last handle with no watch for signals.

**What is left to try.** A `SignalWatch` round that release. It would also cut the flush of the last rows short, which needs thought.

**Test.** `test_ctrl_c_waits_for_last_look`, an expected failure.
