# unlock-deadlocks-with-loss-callback

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** A word server paused for 3 s. A C leader's callback of `on_loss` told its thread to stop, and appended a note. The thread unlocked. Neither call ever returned, and the process went on beating, so both the leader's domain and the note's column stayed locked.

**Cause.** The unlock first held back the rows that are bound to its guard, and only then waited for the running callback. The callback's row was bound to that guard. Long changes already had a limit of 10 s for this very case, which hid the cause.

**Fix.** The unlock waits for the callback first, so its rows land under the guard. Tied work is [cancelled during that wait](unlock-leaves-tied-rows-for-flushing-callback.md), since a callback may be waiting for it.

**Test.** `test_unlock_deadlocks_with_loss_callback`.

**Cost.** None.

**Not chosen.** Waiting for the callback after the release would let its note land behind the next leader's rows. Closing the tie both before and after the callback would double the 2 s of an unlock with a silent server.
