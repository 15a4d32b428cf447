# paused-stand-in-stops-other-columns

State: partly fixed. On `direct` it remains for a peer that has used its 15 repair lives, and the test there changes its victim before that.

Found by a model that tested promises 4 and 5.

**How it showed.** A steward died, and a peer with a long lease was paused while it locked one of its columns. The steward's other columns stayed locked for that lease.

**Cause.** The peer took the office as its ordinary life.

**Fix.** `OfficeAsker` stands in as a life of the office's seat, as `OfficeDrain` already did. The next waiter revokes that life after 100 ms, which harms nobody.

On `direct` an office has no seat. There `Term::stand_in()` takes it as one of the peer's [repair lives](../repair-lives.md), and `OfficeWatch` revokes such a life once its flag has stood for 100 ms with no new term. The peer keeps its own locks.
That life shares its peer's flag, so a late write of it could lower a flag that the peer had raised since. So a term that cannot confirm its last write gives the life up, and the peer takes no office until that revocation is complete (T5).
A peer that has used up its 15 repair lives stands in as itself, as it also repairs as itself.

**Tests.** `test_paused_stand_in_stops_other_columns` and `test_paused_stand_in_stops_other_columns_on_direct`. `LateSteward.PausedStandInStopsOtherColumnsWhereOfficesHaveNoSeats` pauses the stand-in before every step.
`DirectOffices.PausedStandInWithNoRepairLifeStopsOtherColumns` keeps to one victim, and is an expected failure. The same scene is in time while that peer has one repair life left.

**Cost.** Standing in now also takes a contest for the seat, a connection and a thread for the heartbeat.

**What it hid.** Two stand-ins can now meet at the office's flags only on `direct`, which no search had. The check that the searches reach every marked branch noticed. The new mix `direct` has such offices, and reaches that branch 16 times in 150 runs.

The test on `direct` ran out of seats once the fix let it reach its later turns. Each peer that it replaced had closed its table but kept its domains, and so its seat. Now it drops them first.
