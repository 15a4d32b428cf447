# power-loss-halves-transaction-unnamed

State: fixed.

**Who found it.** A model that tested the core with a record.

**How it showed.** By path on ext4, a transaction truncated one column and appended that row to another. The power failed in the middle of a write-back. The restore named nothing, and the row was in neither column, or in both, though it had been on the disk before.

**Cause.** Only a transaction's rows are linked to each other. Its truncations and plain writes leave no sign that a restore could match, and nothing is synced before the drop.

**Fix.** By path on a disk, a transaction that truncates or writes plain bytes keeps the order of its redo on the disk too (R5 in `column/redo.hpp`). It syncs after each of these steps:

| Step | What a loss of power could do without its sync |
|---|---|
| The rows, with each domain's entry, extent and lines | Keep the commit and lose the rows, or the new domain that has them. An earlier record in the redo phase could also put the next area in force |
| The redo areas | Replay an earlier transaction's area |
| The followers' records | Keep the commit, but not the record that asks for a follower's redo |
| The commit | Keep a moved head or a plain write with no commit |
| Each domain's writes | End the phase with its writes undone |
| Each domain's end of the phase | Lose a promise that a follower still needs |

Whoever finishes a dead writer's transaction syncs the commit before it acts on it, since that writer may have died just before its own sync. So does a column that adopts a promised row.

| Other option | Why not |
|---|---|
| The two syncs that we first proposed | They end the reported case. But the kernel may write any page at any time, so each order that the redo relies on needs one |
| Sync the whole file, in five calls | It waits for every other column's pages, under the transaction's locks |
| Let the restore name the domains | A truncation leaves nothing to match. And a name does not bring the row back |
| Sync transactions of rows alone too | Their links already show a restore what is missing, so they stay fast |

**Tests.** `PowerLossInATransaction` cuts the power at each sync, and keeps a random age of every page. `PowerLossAfterAnUnfinishedTransaction` stops the writer at each sync from the commit on, and lets each domain's next owner come first. `test_power_loss_halves_transaction_unnamed` does it on ext4. It used to accept a restore that named the columns, and now requires the row in exactly one.

**Cost.** These are medians of 60 calls from Python on ext4, on a crowded machine. Appends, `write`, rows alone, memory and servers pay nothing.

| Call | Before | After |
|---|---|---|
| `write_all` of one byte | 0.14 ms | 1.5 ms |
| An append, and a transaction that moves that row | 0.07 ms | 14 ms |

**What is not covered.** `truncate_all` is no transaction, and syncs nothing. Nor does a transaction of truncations alone when a full disk has no page for its redo, since it then takes the same path. By reading, a loss of power can leave one of those columns with its rows. No row is lost by that.
