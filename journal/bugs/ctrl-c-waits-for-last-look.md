# ctrl-c-waits-for-last-look

State: fixed.

Found by a model that tried to break the fixes of backups, `run` and the sweep.

**How it showed.** Ctrl-C acted 0.9 s late in a `Table.close()` that was taking its last look at a silent holder.

**Cause.** The look came with the fix of [short-lived-programs-never-free-silent-holder](short-lived-programs-never-free-silent-holder.md). It ends at an interruption, but Python lets go of the table's last handle with no watch for signals.

**Fix.** Dropping any handle runs the signal handlers during its waits, and the look ends if one raises. A destructor cannot raise, so the exception is left as a pending call. The wait for the last rows is on another task, and is not cut short.

A `SignalWatch` would have ended the look at any handled signal, so a program with a timer would never have freed a silent holder.

One wrong step: Python runs a pending call only between some instructions, so a program that went from `close()` straight into a blocking call never got its exception. `close()` and the start of each of our waits now run the pending calls.

**Test.** `test_ctrl_c_waits_for_last_look`.

**Cost.** None.
