# emptying-left-over-mirrors-in-turn-reports-loss

State: fixed.

**Who found it.** A model that tested the fixes of the operator's tools. It came with the fix of [second-return-to-backup-is-undone](second-return-to-backup-is-undone.md).

**How it showed.** After a second return to one backup, the operator emptied the left-over mirrors one at a time. The stripe then said that two mirrors had lost their data, and needed a restore that named a false loss.

**Cause.** An empty mirror learned the earlier stripe's starts from a left-over one, and passed them on. Once no left-over mirror remained, the restored file believed them, and took itself for an old disk.

**Fix.** The restored mirror remembers by which start each left-over mirror knows it. If an empty mirror names exactly that start, with its nonce, the restored one only starts above it, as it does for any mirror of an earlier era. Every other unknown start still shows an old disk.

**What else was weighed.** Ignoring whatever empty mirrors say would hide a restored file that has gone back to before its founding. Saving the left-over start at once would outlast a restart, but might outrank a real later start, and so hide an old disk too.

**Test.** `test_emptying_left_over_mirrors_in_turn_reports_loss`.

**Cost.** None. The memory is the process's. If the backup's mirror is down while the last left-over one is emptied, it cannot tell the two histories apart and reports a loss. So the manual says to leave it running.
