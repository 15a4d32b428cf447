# callbacks-unlock-in-a-pause-frees-leader

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** A server paused for 3 s, and a callback of `on_loss` unlocked. That unlock succeeded as the server came back. The leader's own thread had heard nothing, and its next row landed behind the next leader's. After a pause of 6 s the unlock failed, and the same program was safe.

**Cause.** Only a failed unlock made a guard lost, and only a lost guard leaves [its threads refused](../strays.md).

**Fix.** A guard is also lost if it has ever had a notice of loss, and another caller than its locker unlocks it. The domain is released as before.

**Test.** `test_callbacks_unlock_in_a_pause_frees_leader`.

**Cost.** Rows that are still queued at such an unlock end with `revoked`, where they used to land. A program that hands its guard to another thread after an outage that it rode out meets one refusal too. So does a task that locked through `to_thread`, as a model that tested this fix showed: its unlock succeeds, and its queued rows are refused. That is in the upgrade steps, since the library cannot tell such a task from a watcher.

**Not chosen.** Asking whether the notice still stands would miss a callback that is slower than the server's return. Refusing only the threads would let a row that the leader had begun during the pause land behind the next leader's.
