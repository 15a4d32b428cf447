# idle-column-refuses-tries

State: fixed.

Found by a model that tested the limits that the docs admit.

**How it showed.** For about a second after several peers had appended through a word server, `try_lock` found the idle column busy. `lock` got it at once.

**Cause.** A holder stays for offers for 128 round trips, and leaves early only for a waiter that has announced itself. A try withdraws at once.

**Fix.** A try that has met a serving hold, its own peer's too, waits for up to 32 round trips as a `lock` would. We had wanted a way to ask that only an idle holder heeds, so that polls would not end busy holds. But such a hold is the
library's own device, and a try is promised any domain that no caller holds.

**Test.** `Tries.IdleColumnRefusesTries`, which allows no refusal, and `Tries.ATryDoesNotOutwaitAHolderThatIsPaused`. `test_idle_column_refuses_tries` shows it on real processes.

**Cost.** Each try at a served column ends that hold. One that still fails has taken from 50 ms to 1 s. A `lock` with no time keeps its deadline, and can still find the column busy.
