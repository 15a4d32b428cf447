# repair-lives-run-out

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A peer with a lease of 10 s stalled for 0.3 s near each of many deaths, and lost its lock.

**Cause.** As in [healthy-peer-revoked](healthy-peer-revoked.md).

**Fix.** The same. A peer that has no repair life left is passed over as sweeper, and leaves a death to the others for up to 1 s.

**Test.** `Repairer.RepairLivesRunOut`, `Repairer.ThatHasNoRepairLifeLeftHoldsNobodyUpWhenItStops`, and `test_repair_lives_run_out` on real processes.

**Cost.** Such a peer still repairs as itself in its own `lock()`, or when nobody else sweeps. If it is paused just then, that domain waits for it or for its lease, and so can miss promise 4. Before, it was revoked instead.
`LateReclaim.RepairerWithNoLifeLeftHoldsDomain` shows that, as an expected failure.
Taking a new life while nothing is held would bring 15 more, and is not built.
