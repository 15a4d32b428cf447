# slow-callers-pass-the-lead-around

State: fixed.

**How it showed.** On a starved machine, mirrors [kept electing](../check-of-stage-1.md#finds) for 20 to 40 s. On 44 machines, 13 of the 39 hand-overs of the run at 4 M rows a second were made "since clients cannot reach it", by leaders whose machines were 18 to 68% full.
Such a hand-over gives no notice, and takes no account of slowness or of piles of leads. Several went to a machine that was losing half of its time, or that led two stripes already.

**Cause.** A leader handed over if no peer had used it for 140 ms while a follower had a stuck client. Both were too easily true.

- Only a peer's run counted as use. So a stripe with no heartbeats and no rows was always unused, however many clients it welcomed.
- A client was stuck if it came to a follower twice within a second. One that the leader has greeted, and is slow to welcome, does just that.
- The successor met every client's handshake at once, and was judged after 140 ms too. So each hand-over caused the next.

**Fix.** A new connection's first request after its welcome counts as use. Visits count only if they are at most 300 ms apart. For its first 5 s, a leader that was handed the lead waits for 1 s, and not for 140 ms.

A client now counts as stuck after 100 ms of visits, and not 140. `LightLoad.LostRepliesStallStripe` had come to miss its limit: after the hand-over, its eight senders' lock stood still for 135 ms until it was repaired, and the last row was about 15 ms late.
That stillness is untraced. The earlier hand-over makes up for it, at the price that a slow caller moves an idle stripe a little more easily.

**Tests.** `Strain.AClientThatWaitsForASlowLeaderMovesNothing`, `Strain.OneSlowCallerDoesNotDeposeAnIdleLeaderThatOthersCall` and `Strain.ClientsThatReachNoLeaderMoveTheLeadAtMostOnceASecond`, in simulated time. Each fails without the fix, and the last then has 24 changes of leader in 5 s.
One slow caller can still move the lead of a stripe that nobody else is using: later runs on 44 machines had one to four such hand-overs. The logs have no times, so the cause is from their figures and from the code. The recorders' starved runs were not repeated.
