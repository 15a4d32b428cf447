# two-pauses-drop-submitted-row

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A sender with no guard had rows queued for a held column. It was paused past its lease, ran for a few milliseconds, and was paused again. Every queued row of the column ended with
`revoked`, though the peer carried on. Rows that were with a steward ended as `unknown`.

**Cause.** `SubmitContext::life()` asked for the present life only once more after `revoked`. If the next life had also ended by the time that this wait woke, it gave `revoked`, which every path takes
for a peer that cannot rejoin.

**Fix.** It asks again for as long as the revocation is transient, or the life that it gets is already over. Visits, mailboxes, offices and rows for several columns all get their lives from this
function.

**Test.** `Lives.TwoPausesDropSubmittedRow`. A simulated pause holds all of a process's threads alike, so it cannot make a whole life pass unseen. The test has another task keep the core instead.

**Cost.** None.
