# Moving mirrors while a cluster runs

**The problem.** Load could not be spread over new servers. A move by hand shut the old mirror out first, so the stripe had two copies for the whole of the filling, the copy came from the leader, and it began again at each change of leader.

`src/server/mirror/moving.cpp` has the rules, `listening.hpp` and `listeners.hpp` the two ends of a fill, `placement.cpp` the planner, and `src/cli/rebalance/` the tool.

## Who decides that a listener takes over

The design had a tool do it: check that the other two are whole, stop the old mirror, and start the new one with `--moved`. The new disk counts as an old one, and the mirrors bear one old disk at a time.

| Option | What is wrong with it |
|---|---|
| The tool stops one and starts the other | Two tools can each check, and then replace two mirrors of one stripe. So can one tool that was paused. The stripe then needs a restore, and may have lost writes. A tool that is killed between the two calls leaves two copies. The restart also reopens the store with a cold cache |
| The tools take a lock in the region | Nothing fences a paused tool at the servers |
| The listener checks the others' reports as it starts | Two listeners each hear the other's predecessor say that it is whole |
| Each mirror consents to one newcomer at a time | A consent cannot be taken back from a paused newcomer, and a dead one then blocks all moves |
| The leader writes the new start down by itself, or asks the third to | A deposed leader's decision turns up later, beside its successor's. Mending that is Paxos again |
| Raft's own change of membership | About 50 places assume three numbers, and the rules for old disks would need a new proof |
| **The leader logs the move** | A new kind of entry, which the state machine passes over |

The first six were rejected on paper, and none was built. With the log, the tool only asks, and no promise rests on it:

- The entry holds a start that no process has. A mirror that writes it down stops hearing the old one, by the rule that already shut out replaced mirrors.
- The listener needs no durable record of its promotion. It is the mirror once the others name its address, and it becomes that in place, with its store open.
- The old mirror runs until it is shut out, so a killed tool never leaves two copies. It leaves listeners, which cost only their upkeep.
- A machine erases only what `Mirror::give_way` allows, so a stale order cannot erase a live mirror.

In the simulator, with disks and a network of 0.5 ms, the new mirror followed 16 to 36 ms after the decision.

**What is left.** In that time the move is the stripe's one old disk. If the leader dies then, the stripe waits for it, as after any restart with no pledge, and if it never returns the stripe needs a restore.
The leader does not count the old mirror towards the move's own entry, so the third has every acknowledged write, and that restore should lose none, though no test goes that far. That does not hold if the lead changed while the entry was uncommitted.
The old mirror could instead refuse to acknowledge anything past its own move, and the listener could start only once it has that entry. Its disk would then not be old at all. That changes the proof of `startup.hpp`, so it was not tried.

## The fill

A listener takes only applied entries, so it needs no term and no Raft, and **any mirror can feed it**. It picks the mirror that it will replace if that is a follower, then the other follower, and last the leader. So the leader does nothing for a copy, and an election does not restart one.
`Feed` and `Follower` serve unchanged but for the connection and the last entry. The listener's connections are not `Links`, so there is no place where it could count towards a commit, a read, a pledge or the room.

- A leader trims what all three mirrors have. The listener is always a little behind, so at its start it would have needed a second copy. It therefore tells all three mirrors its position, and they keep the entries after that, for 30 s after its connection ends too.
- Pages go at 1 MiB a tick, and a quarter of that while the source's disk or checkpoint is behind. The figure is a guess. It does not see the new machine's disk, and two fills from one machine each get the whole rate.
- A new store's log starts at 4 MiB and grows with the load, which has stalled new clusters. So after a copy of 8 MiB or more a listener asks for the place only once its log has not grown for a second, or after 30 s. What that gains was not measured.

## What the search found

`fablock-mirror-search --moves` runs up to four listeners at once under the usual faults, promotes them together, drops them, reuses their machines and gives stale orders. Besides the clients' history, it checks that no two mirrors are ever lost at once.

| Seeds | Find | Fix |
|---|---|---|
| 378 and 728, of about 1,000 | The old mirror stopped as soon as it saw its own move committed. The other two then restarted before they had applied it, and waited for ever for its report | It stops applying at that entry, and stops for good only once another mirror has the new start on its disk |
| 2578 and 3541, of about 1,700 | A late answer overwrote the address that the listener's machine had given it. Once all three mirrors had moved, it called nobody useful | It keeps both addresses, and calls them by turns |

After both fixes, 1,200 further seeds with 9,697 moves were clean. Reading found a third. A mirror said that it was fit before it had written down that it was whole, so a crash could make it lost again just after the next move. `Report::fit` now waits for that write.

Each of the seven new rules has a removal that a test in `moves_test.cpp` catches. The removal of "one move at a time" first survived, because the third mirror must also have stored the last move. Only a test in which that mirror alone has stored it shows the rule.
`spec/move.pml` checks the order of moves on an abstract log: 161,616 states with five moves, and each of its four rules is needed. It leaves out restarts and hard state.

## The planner

The figures are calculated for 6 machines that become 12, with 24 stripes and 65,536 columns at Zipf 0.99, over 21 seeds. Loads are the busiest machine's over the average: the median, and the worst.

| Planner | Disks | Leaders | Hand-overs | What was wrong |
|---|---|---|---|---|
| Always make the move that most evens the loads | Not recorded | Not recorded | Not recorded | It moved all three mirrors of the heaviest stripes. The new machines had too few mirrors, and the leads were 1 to 3 a machine |
| Even the counts first, then exchange mirrors, with a price on each copy | 1.02, 1.07 | 1.70, 1.96 | Not recorded | On real processes it made four closed groups of three machines. A dead machine would be refilled from two others |
| Also part machines that share many stripes | 1.04, 1.12 | 1.75, 1.93 | 25, and 36 with even load | A leader that is replaced hands over, and is often handed the lead back |
| **Also move followers first** | 1.09, 1.15 | 1.76, 1.94 | 13, and 12 with even load | |

The least are 36 moves and 12 hand-overs, and the last planner makes at most 39 moves. Rows notice hand-overs and not copies, hence the choice.

The design expected 1.39 for the leaders, which is the hottest stripe alone on its machine. But an idle machine that leads two stripes more than another gives one up, so such a plan would not last. The counts of leads are therefore kept within one, and the hottest stripe shares its machine with a light one.

## The tool

It looks at every machine each 100 ms, and makes the calls that its plan still needs. If it sees a listener or a mirror that its plan lacks, it plans again, and takes that move as given. Every tool picks the same listener of a stripe, so two tools converge, and a second run finishes the first's moves.
A lead is handed over when its stripe's move ends, and not at the end of all, so that leads do not pile up on the old machines.

On separate machines, under an overload, the first version had made 35 of its 36 moves after 130 s. The logs fit a slow tail better than a stuck move: all of one machine's moves came late. The tool counted a machine as busy while that erased its old mirror, which is paced. That probably also explains the 20 s that a local drain of a gigabyte took after its last move.
It now leaves the erasing to the machines, and begins with those that have the most moves left.

On one shared 32-core machine, 12 servers with 24 stripes made the 36 moves in 5 s when idle, and in 11 to 41 s under 20,000 rows a second. Every row was right. **The waits there say nothing:** the machine's load average was over 100, and rows waited over 100 ms before the first move.
They rose to 1.6 s in one run and 15 s in another. A mixed load of 100,000 rows a second had a backlog of 10 s before the first move, and ended with timeouts, `busy` errors and five revocations, but no wrong row. With only four servers and two stripes of 540 and 420 MiB on disk, a drain under 30,000 rows a second copied 70 to 100 MiB a second. The longest wait was 282 ms, where most other seconds had 60 to 200.
The limit of 500 ms is for separate machines to judge.

## Tests that changed

- `remove_rules.py`: the removal "going back" follows its line's new spelling.
- `test_sizes.py`: the options of `rebalance` and `drain` are listed as not depending on a region's size.
- The search's `Stripe` can start, kill and cut the power of any host. The earlier searches draw the same numbers as before.
