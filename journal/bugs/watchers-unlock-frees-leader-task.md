# watchers-unlock-frees-leader-task

State: fixed.

**Who found it.** A model that tested every interface, by reading [the fix for a callback's drop](callbacks-drop-lets-leader-lock-untold.md).

**How it showed.** A watcher unlocked a revoked leader's guard, and the leader's next row landed behind its successor's, with no error. There were three ways.

| Way | Cause | Fix | Test |
|---|---|---|---|
| A task's bare `lock()` was unlocked by a callback of its own loop | Any caller's unlock took the block out of the locker's context | Only the locker's own does. Otherwise it stays in the block until its next lock | `test_watchers_unlock_frees_leader_task` |
| The leader next locked through a second `Table` | The mark was kept by table, but a grant of any table ends the refusal | It is kept by region | `test_watchers_unlock_frees_leader_through_second_table` |
| The leader's `with` block ended normally | The end of a block ignored an emptied guard, and yet counted as having heard | It raises what the watcher's unlock gave | `test_watchers_unlock_lets_block_end_silently` |

**Cost.** Such a block now raises `Revoked`, as the manual always said. `test_callbacks_drop_lets_leader_lock_untold` had required the silent end, and now requires the error.
