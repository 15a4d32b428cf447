# killed-joiner-leaks-segment

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** Workers that were killed at random moments left System V segments behind, of which a machine has 4,096.

**Cause.** A lifeline's segment can be marked for removal only once it is attached, two calls after it is made.

**Fix.** A lifeline has an odd size, and each joiner removes those of its own user whose maker has exited. Asking only that nobody is attached would take one from a living maker, and miss one whose dead maker's
memory [lingers](../presence.md#it-lingers). In the finder's scene 2,025 kills left none.

**Test.** `test_killed_joiner_leaks_segment`.

**Cost.** A join makes a call for each segment on the machine. One made in a PID namespace that the joiner cannot see into is left.
