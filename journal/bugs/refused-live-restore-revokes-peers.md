# refused-live-restore-revokes-peers

State: open.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** A served queue had one damaged row, far ahead of a consumer that truncated every 5 ms. A restore with no `--accept-loss` exited with 65, but had shut the server and revoked every peer.

**Cause.** A live region's loss counts only if five rehearsals word it alike. By reading, rows that are erased under a rehearsal look damaged too, and one sentence gives the span of all the damage.

**Fix.** The tester and we both blamed the first fix of [live-restore-names-false-losses](live-restore-names-false-losses.md), which passed over every loss in a column whose head moved. That rule is gone, and the scene still fails. So does the code from before that fix. A sentence for each damaged stretch, during such rehearsals, is the fix to try.

**Test.** `test_refused_live_restore_revokes_peers`, an expected failure.
