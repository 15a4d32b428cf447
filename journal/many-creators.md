# Many creators, and many openers

## The problem

The mixed load makes 20 columns a second, from any of 256 peers. On loaded machines a durable round trip takes 15 to 50 ms, and the catalogue's lock gave 3 to 10 creations a second. The queue grew without end, and the median creation waited 15 s.

A hold was about 11 round trips from grant to grant: the root and the buckets, a step for each entry in the chain, the gaps, the odd root, two waits for the stripe, the commit, and three for the hand-over. A peer's first hold took one more for each stripe whose offices it did not know.

## Options

| Option | Creations a second at 50 ms | Why not |
|---|---|---|
| Cut the hold | 20, even at one round trip | It cannot reach 100. We cut it anyway, to about 7 |
| A lock for each stripe, with names dealt by hash | 24 times 3, by calculation | Chains, the root, the highest index, recovery, backups and restores all have one writer. A name's hash would also fix its stripe |
| Peers reserve indices and space, and lock a bucket | No limit | Every bucket needs a lock with a slot for each seat, and a dead peer's reserve needs a sweep |
| **The holder creates for all who wait** | Up to 1,024 a hold | Chosen. Every creation is still made by the same code under the same lock |

Only the first and the last were built. The last round had turned the last down, since a request could take effect after its caller's timeout or revocation. The first of those is now ruled out, by a mark and a withdrawal that cross as in Dekker's algorithm (`spec/desk.pml`). The second remains: an owner skips a life that it knows to be revoked, but may not know. A creation was never bound to a guard, and `revoked` has always meant that the call may have taken effect. The changelog says so.

## Why waiters do not queue for the lock

A waiter that has been served would have to leave the queue, and a grant that crosses a withdrawal costs a repair after 30 round trips. If it stayed, it would cost a hand-over. So only one creator queues at a time. It is chosen by a door that is read and shut in one run of the server. That is only a hint, so it needs no proof.

A runner can die. A waiter that loses patience becomes a runner too, and with a paused holder there may be several. In the first design each of them opened the door, which lets in one new runner for each that leaves, so a queue of runners would never have shortened. Now only the newest opens it.

The desk needed about 200 lines for each seat on stripe 0. The offices' space has a fixed shape in migrated regions, so it lies in rings of the old mailboxes, which nothing has used since format 5.

## What each change gained

In the simulator, with real servers, 64 peers, 4 stripes, round trips of 30 ms and 400 creations. Each call is `Column::open_all` for one name with a limit, and is followed by a row. The waits are in round trips, and include the look-up and the opening of the column's lock.

| Code | Rate | p50 | p99 |
|---|---|---|---|
| The shorter hold alone | 20 a second | 244 | 484 |
| The same | 200 | 273 | 513 |
| With the desk | 20 | 18 | 29 |
| The same | 200 | 23 | 42 |
| The same, for 0.4 s | 1,000 | 24 | 46 |

The old code was not run in this scene. The round trips below are counted from the code and from traces.

| Cut | Round trips saved in a hold |
|---|---|
| The stripe's lines are written before the root is odd. For that, the offices' link back is no longer kept, since it lies in the stripe | 1 |
| Locks, columns and annexes go to their stripes together | 1, or 2 with annexes |
| The gaps, the offices' places and the default size are read with the chains | 1, and one for each stripe that is new to the peer |

A wait of 18 to 24 round trips is more than the few that were asked for. An idle creation has a look-up, the door, two for the lock, four in the hold, one to release, and three or four to open the new lock. Under load it adds half a hold. Most of them are reads, which on real machines are quicker than writes. **Nothing here has been timed on real machines.**

## What other peers no longer do

- The root was odd for most of each hold, and a look-up that missed then read every entry. It is now odd only within one run of the server, but for a stripe's first domain.
- Each creation with limits rang the timekeeper, which then searched the whole catalogue. It now searches only the new indices. A creation at a reused index still rings.
- When the timekeeper's job was vacant, every peer queued for the catalogue, and most timed out in the queue. We saw that only in a trace of the first measurement. They now try eight at a time.

## Opening: packs

256 peers took 12 to 15 s to open 65,536 columns, and 1,024 took 41 s. Each read 8.4 MB from stripe 0, which cost its leader 37 ms. That times 256 is 9.5 s, and times 1,024 is 38 s.

| Option | Why not |
|---|---|
| Compress the answers | It is the server's processor that is short |
| A host's peers share one scan | A factor of 8 at best, and it needs the relay to know the catalogue |
| A copy of each entry on its own stripe | A creation and a deletion would each need an ordered write there, and a restore would have to trust or wipe it |
| Packs that name a stamp of their part of the catalogue | After two restores of one snapshot a stamp can come again, with other domains behind it |
| **Packs that the catalogue names by their hash** | Chosen. A pack's write needs no order, and the one rule is on stripe 0: clear the digest before a live entry changes |

A pack gives only hits, so creations leave it valid. A region of one stripe has no place for packs, and scans as before. The fault search never has 256 names, so only scripted tests and removals cover packs, and the rule about absent names below.

Two more things made creating slow. The benchmark first removes the names, which looked each up in a task of its own: now one walk serves 1,024. And a batch walked its chains twice, without the lock and with it. After a whole scan it now looks for only 16 of its names first, which gained little. So the walk under the lock went too. If a call has seen a live entry at every index, its missing names stay absent for as long as the root's count of creations has moved only by its own.

These are from one machine with a load of 100 on 32 cores, through three mirrors on disk with 24 stripes, from Python. So only processor times are given.

| A peer's processor time | 65,536 | 1,048,576 |
|---|---|---|
| Finding that none of the names exists | 0.03 s | 0.3 s |
| Opening them | 0.07 s | 0.9 to 1.1 s |

| Creating 131,072 at a time, up to 1,048,576 | The first | The last | All |
|---|---|---|---|
| Each chain is walked twice | 1.5 s | 6.1 s | 30 s |
| Once | 1.5 s | 5.5 s | 29 s |
| Not at all | 1.0 s | 1.5 s | 9 s |

**Creation is linear only while one call creates alone, in a table with no free index.** Otherwise the second row holds. A region for servers has 131,072 buckets, so at a million its chains have eight entries. Blank buckets would allow eight times as many at no cost to a small region. That was not built.

## Wrong guesses

- We gave each request one set of limits, and let a peer whose threads wanted different ones take the lock itself. That collapsed at once, with a p50 of 550 round trips: a longer queue makes more threads wait together. Each name now has its own terms.
- A waiter's patience was 32 times its first round trip. The search paused a peer in that round trip, and then killed the owner, and the waiter waited for over a second. Later polls now bound it.
- We dropped the fence between a new lock and its column, to save a wait. The monitor of accesses refused that. The fence is back, and only the wait across stripes is gone.

## Tests that changed

- `NeededColumnStepBesideANeighbour` hid a store in a cache and then spoilt the memory under it. If the cache wrote the store back at once, the line was really damaged, and one more read in a creation made the seed do that. It now repeats the two steps until the store is hidden.
- A comment in `OpenAll.RowsExpireWhereverTheCreatorDies` no longer speaks of the bell.
