# paused-sweeper-reclaims-late

State: open.

Found by a model that tested the new sweep, which brought it in.

**How it showed.** Six idle peers with leases of 10 s used a server about 4 ms away, on a busy machine. The peer before a holder was paused, and the holder was revoked by `fablock revoke`.
Its domain, which nobody asked for, stayed held for over 250 ms in 16 of 24 trials (median 260, longest 399). The old sweep was late in 2 of 24 (median 150), and this one in 1 of 24 with nobody paused.

**Cause.** The death falls to the paused seat, and peers with long leases do not see in time that it is absent. So a whole turn passes before anybody bids for the baton, and each counts that from when it heard of the death.

**Why it is open.** No fix was tried. A shorter turn brings back the extra sweepers that [one sweeper](../one-sweeper.md) removed, and so needs timing under load. The old sweep was worse: it took up to 2.2 s with nobody paused.
Counting the turn from the revocation is the first thing to try.

**Test.** `LateReclaim.PausedSweeperReclaimsLate` and `LateReclaim.PausedSweeperReclaimsLateThoughItNeverBegan`, both expected failures. They use links of 10 and 14 ms.
