# lost-election-hangs-restore

State: fixed.

**Who found it.** A model that fixed `run`, when `test_needed_restore_leaves_command_running` ran out of time beside its change. [An earlier soak](../flaky-tests-in-python.md#a-mistake) had met it once, and had blamed the load.

**How it showed.** Two of three mirrors had lost their disks. `fablock restore` or `init --force` of their URL then never returned, while the mirrors all ran and refused everybody else. On a busy machine that was 8 runs of 120, and with six started at once, five of the first six. A second restore was not tried.

**Cause.** A restore waits for the mirror with the most left to be elected and to serve. A mirror that lost the lead forgot whoever waited, since it takes for granted that its clients are then sent away. But that happens only if it had begun to serve. So if its first term ended while the others were still taking their copies, it won the next, and told the restore for ever that it was working.

**Fix.** A restore waits through any number of elections. It is sent away only when that mirror follows another, or turns out not to be the one to go on from. Both of those used to wait for ever too, by reading, and have no test.

**Test.** `Losses.LostElectionHangsRestore`.

**Cost.** None.

**Wrong guesses.** The first suspects were that hour's change to `run`, and then its change to how mirrors connect. The code from before both hung just as often.
