# The fast path: enter on the slot, and adapt the rest

## The problem

At the headline load the p99 is mostly a request queued behind its own peer's previous one. So the tail is about one
acquire plus one whole passage, and every access counts, those of the release too. The starting design (a splitter, a
record written on entry, a cursor read and a bell read at each release) came to 8 accesses and 12 in all, and a cost
model gave it a p99 of 11.5 µs against a target of 11.

## What was kept

Figures are p99 waits in µs from the simulator, 64 peers, 400,000/s, half a second, one seed. Runs differ by about 0.1.

| Decision | Why it is safe | What it gave |
|---|---|---|
| The splitter's winner does not write the record | Its slot already says "claiming", and a repairer must read that anyway. The price is that a seat's next life must carry on the dead one's claim, and that the sweep must read the door as well as the record | One access off every idle acquire |
| The cursor rests until the bell has rung | The bell is cleared only as a round starts, so every ring is followed by a whole round | One access off most releases |
| The tail of a column travels in the record | The release is then the commit | An append is one access |
| Look at the claim first only on a crowded domain | The look is only a filter | 10.14 always looking, 9.82 adaptive; median 4.2 to 3.7 |
| Bias after four grants in a row | The favourite writes its slot and reads the claim; a challenger writes the claim and reads that slot | 2 accesses to come back, 8 to challenge. On host-affine traffic 5.5, against Triangle's 15.9 |
| Claim before reading the record, where batches are cheap | The door is still read after the claim is written, and nothing else is ordered | 4 fenced steps for 5; 2 round trips to a word server |

"Crowded" compares the rate of other peers' grants, which the epochs give for nothing, with the cost of a collision,
which grows with the number of peers. The weight between them was tried at 8, 16, 32, 64 and infinity. At 8 the
p99.9 was 50 µs, since more than one request in 1,000 met a repair; at 32 it was 22, for the same p99. A peer's own history lags when
the hot set moves, so a moving cursor counts as crowded too: that took the moving-hot-set trace from 10.8 to 9.7 µs and
its repairs from 413 to 120.

The first design for the resting cursor kept a hash of the last ring in the record. There was no room for one wide enough
to be called exact, and a fairness promise should not rest on a 16-bit hash. Clearing the bell needs no state but the
cursor itself.

## What lost

`bench/alternatives/lock-experiments.patch` has those that were built, here and in [collisions.md](collisions.md).

| Idea | Result | Verdict |
|---|---|---|
| Read the bell at only one release in four on quiet domains | 9.54 to 9.45, before paying for the extra cursor steps that the bound would need | Not worth a harder proof |
| No cursor at all, to see what fairness costs | 9.08 at the headline load. At 3 M/s it collapsed to a median of 9.8 ms | The cursor is also what keeps a saturated domain handing over |
| Four times the weight on collisions | At 256 peers and 8 M/s, 21.4 to 20.3; the headline load unchanged, and its median worse | Within the noise of one seed |
| A copy of the record in the claim line | On paper only: one access off the acquire and one onto the release. A cell's writer must also have read the real line | Not built |
| Let the heir read the cursor's slot while it waits | On paper only: a hand-over in 3 accesses for 4.7, but a waiter can then be passed N + 1 times | Breaks the fifth promise |
| A winner's line in place of the slot, so that a repair needs no scan | On paper only: a stalled winner's late write hides the present one. Guarding against that takes two more accesses on every acquire | Not built |

Half of the tuned tournament's 17.7 µs would be 8.8. Even with no cursor we reach only 9.1, so that aim needs a fast path
of five accesses, and we found none: the claim, the door (read and write), the slot and the second claim are all needed,
and something must say which epoch is next.

The copy in the claim line and reading ahead by the heir were built later. [aims.md](aims.md) has their figures.
