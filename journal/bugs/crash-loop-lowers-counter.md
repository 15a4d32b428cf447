# crash-loop-lowers-counter

State: fixed.

Found by a model that reviewed the release.

**How it showed.** A scrape counted a revocation. The seat's next program crashed as soon as it had joined, and `fablock_revocations_total` fell. Prometheus takes that for a restart from zero, and so reports a burst.

**Cause.** The control plane keeps only a seat's latest revocation. A scrape added that one to the stored counts, and the seat's next life wrote it down later, on a thread of its own. If that life ended first, the revocation was gone.

**Fix.** A counter may show only what nothing can take back. Three places for the count were weighed:

| Option | Verdict |
|---|---|
| Show only what has been written down | It never falls, but a death stays uncounted until somebody takes that seat, and a crash loop is never counted |
| Write the stored counts before joining | Three more round trips in each rejoin. A full disk can refuse that page, and a paused loser's write would undo the winner's other counts |
| Put them in the seat's door | Kept. The joiner reads and writes that line anyway, every contender writes the same, and no later revocation can come before it |

The other counters were then read for the same fault. By that reading `fablock_domain_epochs_total` had it: a caller that was trying for a free lock showed as the holder of the next epoch, and then gave up. It now counts
that epoch only once the door is shut, after which it is either held or skipped. Timeouts and commit times are words that only grow, with one writer.

**What remains.** A joiner that is killed within the write of that one line may leave the door shut and the count behind. And a restore starts the revocations from zero, which Prometheus expects of a counter.

**Test.** `test_crash_loop_lowers_counter`, and `tests/faults/metrics_test.cpp`.

**Cost.** None. A life no longer starts a thread to count its predecessor.
