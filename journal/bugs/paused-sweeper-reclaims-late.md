# paused-sweeper-reclaims-late

State: partly fixed.

Found by a model that tested the new sweep, which brought it in.

**How it showed.** Six idle peers with leases of 10 s used a server about 4 ms away, on a busy machine. The peer before a holder was paused, and the holder was revoked by `fablock revoke`.
Its domain, which nobody asked for, stayed held for over 250 ms in 16 of 24 trials (median 260, longest 399). The old sweep was late in 2 of 24 (median 150), and this one in 1 of 24 with nobody paused.

**Cause.** The death falls to the paused seat, and peers with long leases do not see in time that it is absent. So a whole turn passes before anybody bids for the baton, and each counts that from when it heard of the death.

**Fix.** The watcher expects the beats of a peer that has heard of a death, whatever the sweeper had announced. [Fewer round trips and bytes](../fewer-round-trips.md#a-sweeper-that-has-paused) has the figures, and a design that I dropped.

**Test.** `PromptReclaim.PausedSweeperReclaimsLateThoughItNeverBegan` and `PromptReclaim.PassesFromARestfulSweeperThatHasPaused`.

**Cost.** Among restful peers a death may get two passes.

**Later.** That test passed by its seed. At a round trip of 14 ms, 4 of 100 seeds took 252 to 268 ms. We guessed that the watcher looked too seldom, and had it look just when the silence became long enough. That changed no seed.
The allowance itself was too long: it added a busy beat's four round trips to two intervals, though they overlap. It is now 50 ms and two round trips, or 25 ms and four if that is more. The test runs all 100 seeds.

**What is left.** The scene that showed the bug is in time up to a round trip of about 15 ms. A sweeper that pauses in mid-repair is still late past about 5 ms, as under the old sweep: `LateReclaim.PausedSweeperReclaimsLate`, an expected failure.
