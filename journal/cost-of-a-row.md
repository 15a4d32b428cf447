# What a row costs a mirror

## The problem

[Stage 1](where-the-time-goes.md#stage-1) left a row costing the servers 10 µs, and the large load needs 6. The thread for the mirrors' sockets was the largest of ours, at 0.47 cores.
We guessed at the cipher, TLS's records and copies. A profile on the real machines said otherwise: that thread runs the core whenever it finds it idle, so it is also where followers apply their entries.

This is one server of three, with one lead and two followers, at 250,000 rows a second for each stripe. The figures are thousandths of a core, from one run.

| Part | Before | Why |
|---|---|---|
| The log | 169 | Mostly paid for each sync. It was as busy while peers only joined |
| Applying entries | 220 | Misses of the processor's caches. A quarter was the way down the tree, which the shortcuts should have spared |
| TLS and TCP between a steward and its server | About 120 | Estimated, from the steward's own 60 |
| TLS between mirrors | About 45 | |
| Copies in the server | About 100 | |
| Finding volatile pages | 28 | Three misses in a hash table |
| Telling clients that the server is working | 9 to 18 | It went through all 1,500 of them every 15 ms |

## The changes

**Only the whole was measured on the machines,** and together with trunks, quiet peers and larger passes. The trial of applying is a program that only writes entries of 1,250 rows to 5,461 columns, with the caches emptied between them.
Its times are processor time on a crowded machine, in three runs. Whole runs on that machine collapsed with and without the changes, so they tell nothing.

| Change | By itself | In the machines' profile, at a third more rows |
|---|---|---|
| A page has two places for its shortcut, and a write notes its lines there and not in the node | 355, 365 and 434 ns a row became 258, 261 and 336 | The way down the tree fell from 52 to 3 |
| The shortcuts lie in huge pages | Then 173, 126 and 228 | Not profiled at this load |
| A follower applies 30 ms of large entries together | 258, 261 and 336 became 163, 155 and 164. Two entries together gave 260, 211 and 221 | Not profiled at this load |
| A steward reaches its server by Unix sockets | Not timed | The steward's 34 of TLS and 11 of the network's interrupts are gone |
| Entries gather for a quarter of a commit's time, up to 5 ms and not 2 | Not timed | The log fell from 167 to 135 on a healthy machine |
| The volatile pages that were used last have a small table | Not timed | 28 became about 6 |
| The core itself writes entries of up to 192 KiB to the mirrors | Not timed. It saves a commit one wake-up | |
| Only clients that have lately asked are looked at | Not timed | |

With the first, fourth, fifth and sixth of these, and the others' work, a row cost the three servers **7.6 µs at 250,000 rows a second and 6.0 at 333,000.** The second figure includes a stripe that was behind, and so made large passes.
A server's own processes fell from 1.59 cores to 1.0. The tunnel and the kernel's workers stayed at 0.9, and are now half of the cost.
With all of them, 44 machines carried 4 M rows a second at **7.9 µs a row,** so the aim of 6 is missed there. The healthy servers computed on about 1.5 cores, and the tunnel took 1.2.

The longer gathering has a price, which was not measured. Where a commit takes over 8 ms, a lock's request that finds an entry under way waits up to 3 ms longer than it did.

GCC 12 turns `std::ranges::copy` from constant bytes into a loop of 16 bytes, where `std::copy_n` calls `memmove`. The log and the checkpoints had one each.

## The steward's way to its server

| Option | Verdict |
|---|---|
| TCP with no TLS, after a token | [Tried before](server-fixed-costs.md#not-done). It adds a second way in through the public port |
| A Unix socket with a name | Anybody can take the name or call it, so both ends would have to check the other's process |
| **Pairs of Unix sockets, sent through one that the steward inherits** | Chosen. Nobody else can reach it, and the messages are those of any connection, so revocation is unchanged |
| Rings in shared memory | Not built. They need the same wake-ups, and save two copies of 50 MB/s, or about 1% of a server by calculation |
| The steward maps the volatile lines | Not built. A look would need no round trip, which may be worth more in waiting than in work. But those lines would need fixed places, in small pages |

The stewards that `fablock-bench` starts for its own servers still use TCP.

## What stands in the way

A row's 97 bytes cross the tunnel four times between the mirrors, in about 4,000 packets a second for each machine, by calculation. Passing entries from one follower to the other would move that work and not remove it.
Feeding the slower follower less often would save it some syncs, but a commit could then no longer take whichever follower answers first. Neither was built.
The kernel's workers turned out to be mostly the tunnel's, and not the disk's as we had guessed.

## Changed tests

`CrowdedFailover.ThatIsPlannedCostsEachLinkOneCall` was made to wait for a second before it stopped the leader, with the same limits. Other changes had left one sender with a sixth link that was used during the start, and it counted 101 calls for 101 links where it allows 100. [That wait has since been taken out.](changed-tests-of-stage-2.md)
