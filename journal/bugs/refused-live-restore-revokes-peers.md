# refused-live-restore-revokes-peers

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** A served queue had one damaged row, far ahead of a consumer that truncated every 5 ms. A restore with no `--accept-loss` exited with 65, but had shut the server and revoked every peer.

**Cause.** A live region's loss counts only if five rehearsals word it alike. By reading, rows that are erased under a rehearsal look damaged too, and one sentence gives the span of all the damage.

**Fix.** A rehearsal in service gives a sentence for each damaged stretch. Those of dropped rows differ each time and are left out, and the real one stays the same.

**A wrong guess.** The tester and we both blamed the first fix of [live-restore-names-false-losses](live-restore-names-false-losses.md), which passed over every loss in a column whose head moved. The scene failed without that rule too.

**Test.** `test_refused_live_restore_revokes_peers`.

**Cost.** Such a refusal has a line for each stretch, where a restore by path has one for each column.
