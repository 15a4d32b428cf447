# Seats that open as they are needed

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## The problem

A region made with defaults refused its 65th peer. Raising the default to 1,024 would have made every domain's lines 66 KB where they were 4.5 KB, and every reading of the seats, scan of an office and look of a steward sixteen times as long.
It would also have shrunk each mailbox from 128 KiB to 4, and each ring of the first office from 2 MiB to 256 KiB.

## Options

Only the chosen ones were built. The others fell on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What an unused slot holds | Garbage, until its bank is written | Zeros for "idle" need no opening at all, but then damage can hide an owner |
| Where later slots lie | Apart, with one page for each domain and bank | One run of 1,030 lines for each domain would double a small region's disk, since 70 lines then take two pages |
| Who opens | The peers that take the last eight free seats, in the background | A seat kept for the opener makes one `open` wait for the catalogue's lock, and `direct` would need one for each host. A joiner with no seat cannot be fenced |
| How a scan learns of a bank | It reads a count after its flag | Waiting until every peer has acknowledged costs no read, but one paused peer would stop all joins |
| Where the count is | On every stripe | On stripe 0 alone, a steward or a repair would need a second stripe |
| How many at once | 64 | Doubling has fewer rounds, but the last would write eight times as much under the catalogue's lock, while joiners' time runs out |
| Mailboxes | Only the first bank has them | Their room grows with the square of the seats. A second set of small ones would give each holder two inboxes |
| Offices | Later seats have smaller rings | Equal rings would either shrink the first bank's, or take about 9 GB of a default region's 64 |
| An explicit limit | One bank, with the old layout | Banks there too would have changed every benchmark, and taken the mailboxes from planned crowds |

One count on each stripe is not enough. If the other stripes hear first, a domain made after a crash lacks slots that a repair will read. If stripe 0 hears first, a joiner gets in before a repair on another stripe can know. So there are two counts, *ready* and *open*. `spec/banks.pml` finds both faults, and seven more, when a step is left out.

## What a few peers pay

These compare a default region before and after, in the simulator with two peers, 400 MB and 16 domains. They are one seed each.

| Count | Memory, before | After | Server, before | After |
|---|---:|---:|---:|---:|
| Accesses of a lock and unlock | 8 | 8 | 10 | 10 |
| Of a lock that needs a repair | 35 | 35 | 158 | 158 |
| Of a creation | 111 | 112 | 114 | 115 |
| Steps of a survivor in the second after a death | 690 | 656 | 353 | 356 |
| Steps of a join | 268 | 333 | 221 | 288 |
| Its time, in ms | 2.01 | 2.05 | 71.0 | 71.8 |

A join reads the 64 doors once more. On real files in memory, in two runs on a crowded machine, a peer took 280 KB where it took 245, or 92 against 72 on `direct`. Creating 4,096 domains took 288 to 319 ms against 295 to 311, and the same 19 MB.
The default size of a domain fell by 2.5%, from 14.9 MB to 14.6, for the later banks' addresses.

A format first took 1,252 KB and about 5 ms, against 768 KB and 3.4 ms. Of the difference, 300 KB was zeros over the later seats' lines, which it no longer writes. The other 180 KB is the control plane, which has checked words for all 1,024 seats from the start.
Opening those lazily would have put a count into every back end, so it stays. A new file now takes 960 KB, and the format was not timed again.

## Crowds

In the simulator, with 16 domains, peers arrived 100 µs apart. None was refused.

| Peers | Where | Until all had joined | Lost contests |
|---|---|---:|---:|
| 1,024 | Memory | 121 ms | 1 |
| 300 | A server 1 ms away, with a limit of 1,024 | 165 ms | 39 |
| 300 | The same, with no limit | 555 ms | 663 |
| 1,024 | The same | 14.2 s | 12,325 |

The last is slow. Hundreds rush at each new bank, and a seat in which they collide stays shut for a lease. Opening further ahead when many are waiting would probably help. A trial of 1,024 real peers ran out of threads on its machine, and gave no result.

## What the tests found

- The search found an opening that starved. It probed the other stripes with no patience, so where late calls time out it kept giving up.
- It also found a rejoining peer asleep long after a seat had opened. Its pause grew to 250 ms however few seats there were, and now grows with them. The crowds above were timed before that change.
- An older test caught a repair that remembered having read every slot, after it had passed over a damaged one. It then never finished.
- A task that waits for its thread hung in the simulator, which never runs a thread whose process is killed first.

## Tools in a full region

`backup`, `rm`, `truncate` and `grow` need locks, and so a slot in each domain.

| Option | Why not |
|---|---|
| One more seat, kept for tools | A record names a seat in 10 bits, so there is none at 1,024. A migrated region has no room for its slots, and its servers' state has no such seat |
| Keep the last of the existing seats | A program with as many workers as seats would stop working |
| Borrow an idle peer's seat | That peer is out for as long as a backup takes |
| Use an office's seat | It cannot take the catalogue's lock, and `direct` has none |
| Back up with no locks | It fails under load, which is when a region is full |
| **Ask a live peer to make the call** | Chosen. A full region always has one, and the lines that it takes need no migration |

A single request was the first idea. But a paused peer could then truncate long after the tool had asked another, so the tool now commits to one willing peer. The first build also served one tool at a time, and four tools at one peer timed out.
The proxy's calls keep to one life, or they would use up the notice of a revocation that the program is owed.
