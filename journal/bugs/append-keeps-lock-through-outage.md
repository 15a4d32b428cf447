# append-keeps-lock-through-outage

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** Two appenders meet for the first time while stripe 0 is out. One holds the column's lock until the outage ends.

**Cause.** The holder looked up the mailboxes on stripe 0 under the column's lock, though serving others is only a matter of speed.

**Fix.** That read gives up as soon as the server seems silent. The holder then serves nobody, and looks again a second later. See [Waiting with no lock](../waiting-with-no-lock.md).

**Test.** `test_append_keeps_lock_through_outage`.

**Cost.** None outside an outage.

## The test failed once after the fix

That was in a full run on a crowded machine, which left no stacks. It passed 60 of 60 runs, with 20 at once on four cores.
The same scene then ran with 24 to 50 copies at once, and with each process stopped for random moments. Of about 400 runs, four were ended for making no row for 2.5 s or more.
A fifth was in the 93 runs after the first two fixes below. Traces showed three causes. It is not known which the full run met.

| Cause | How long the appends stop |
|---|---|
| [A volunteer's watch lapses](lapsed-watch-leaves-office-vacant.md) | Until the sender runs for a while with no gap |
| [A slow repairer is fenced](slow-repairer-fenced-in-outage.md) | Until the outage ends |
| [A release probes the silent stripe](release-probes-silent-stripe.md) | Until the outage ends |

**Wrong turns.** Stops that took most of each process's time failed 85 of 90 runs, but the stacks showed workers that were only slow. A debugger shows threads and not tasks,
so it did not show the first cause. Printing the simulator's marks in real processes did, together with a backtrace of each wait that passed a second.

**What remains.** The test gives 200 synced appends 10 s. They take 1.3 s on a busy machine's disk, and 0.5 s in memory. With 50 copies on four cores and random stops, some runs took 16 s with no stall.

After the three fixes, the test's whole file passed 10 of 10 runs side by side on four shared cores, and so did `test_stalled_retention.py`.
The scene with random stops had no stall of 2.5 s in 126 runs, with 22 copies on two cores.
