# unlock-leaves-tied-rows-for-flushing-callback

State: fixed.

**Who found it.** A model that tested the fixes of fences and `run`. [The fix of another deadlock](unlock-deadlocks-with-loss-callback.md) had brought it, half an hour before.

**How it showed.** A callback of loss flushed tied rows that waited for a busy column, while a worker waited in a tied `append`. The unlock cancelled the worker but not the rows, so it and the callback waited for as long as the column was held.

**Cause.** The unlock gave the tie one round of cancelling before it waited for the callback. A round cancels rows only once every tied call has left, so that none lands behind a cancelled one, and the worker had only just been asked to stop.

**Fix.** The unlock goes on with those rounds for as long as the callback runs.

**Test.** `test_unlock_leaves_tied_rows_for_flushing_callback`.

**Cost.** With a tie, a callback that has been asked for always runs to its end, where an unlock could drop one that had not begun.

**Wrong guess.** I had seen that a round can come too early, and took that for a narrow race. With a waiting worker it happens every time.
