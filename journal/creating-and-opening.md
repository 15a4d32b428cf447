# Creating and opening many columns

On 44 machines, creating 65,536 columns for 256 peers took 33 to 47 s, and 137 s with a limit of bytes on each. The peers then took 34 to 48 s to start. The targets were 8 s each.

## Where the time went

| Cause | How we knew | Change |
|---|---|---|
| The benchmark's `--prepare` drew every row of all 256 peers, to learn which columns each would use | 47% of its profile, about 12 s of one core here | It draws none |
| Each batch of 1,024 names read every entry of the catalogue, line by line, in case it had to follow a free list | The last 20,000 of 200,000 cost several times the first | It does that only if a deletion has left a free index |
| Placing a domain took three round trips for each stripe, one after another | Reading | One read has the gaps of all the stripes that the batch will use, and also shows that they answer |
| The catalogue's new highest index was committed twice, with a wait each time | Reading | Both writes travel with the entries. Only their order matters |
| A limit took a look-up, two holds and two rings of the timekeeper's bell for each column | 100 s of the 137 | `Column::open_all` writes the limits with the column's first lines |
| An opening walked each name's chain, 256 names at a time, and prepared the first 10,000 locks | 256 peers asked stripe 0 for about 60 million single lines | A call for 256 names or more reads the entries in ranges, once. The benchmark makes one call, which prepares no lock |

With several stripes a batch now has up to 4,096 names, since their servers write side by side.

| In the simulator, on 4 stripes | Round trips |
|---|---|
| Creating one domain, with its look-up and its lock's opening | 9 to 11 |
| Creating 12,000 | 67 |
| Opening those | 44 |
| Creating 2,048 with limits, and preparing their locks | 42 |

On one crowded machine, 8 peers started and opened about 48,000 columns each with 1.5 s of processor time in all, and the three servers used 1.5 s for that and for idling.

| On 44 machines | Before | After | Target |
|---|---|---|---|
| Creating 65,536 columns | 33 to 47 s | 15.9 s | 8 s, missed |
| The same with limits | 137 s | 18.0 s | 8 s, missed |
| Starting 256 peers, which open them all | 34 to 48 s | 14.5 s, of which 8.3 to open | 8 s, missed |

## Three rules that came with it

**The bell rings before the columns exist.** A ring after the creation could be lost with its creator, and rows would then never expire. So it rings while the root says that a change is under way, and the timekeeper repeats a search that began at such a time.

**A creation that is cut short may leave limits in an annex.** The next domain at that index has the same generation, so a backup or a repair would take the label for its own, and the column would start to drop rows. Once the bell has ever rung, every creation erases the label.

**One read of an entry is enough if the root stood still around it.** Otherwise the range is read twice, and an entry counts if its first line was live and the same both times. Whatever is missed is looked for in its chain, so the scan decides nothing by its misses.

## What is left, and what was not built

A creation still sends a slot for each seat: 1.1 GB for 256 peers and 65,536 columns, which three mirrors log and store.

| Option | Why not now |
|---|---|
| A blank slot counts as idle | A mirror's file may later be used by path, where zeros must read as damage. And a first lock would need a new page, which a full disk refuses by ending the life. It needs the regions that are for servers only, which come with growth |
| The server makes the slots, from a short request | It keeps both promises, but servers would have to know the lock's lines, and old mirrors do not |

Every opener reads the entries from stripe 0. In the run above that was 3.2 GB, and its link seemed to be the limit. Since then the scan leaves out each entry's third line, which saves a third of the bytes. It takes a read for each entry, so an opening of 65,536 costs the server 37 ms of processor time, where it cost 31. That trade has not been timed on the machines. A larger gain needs the peers of one host to share one scan.

Single creations queue for the catalogue's lock. A hold is about three commits, three reads and a handover, so by calculation a loaded region makes 3 to 10 a second. The mixed load asks for 20, and its median creation waited 15 s. The cure is for the holder to create for all who wait. We did not build it: the request of a caller that has died or timed out could then take effect after its revocation, which narrows a promise.

Changing the limits of columns that exist still takes one `keep` after another. That call answers to the guards of the calling thread, so it cannot move to a task.

## Wrong guesses

- We took all 33 to 47 s for the library's. A large part was the benchmark's own arithmetic.
- We erased each new annex with its own request. The client's table of fetched lines then looked through 2,000 blocks for each, which was 11% of its time. Neighbouring annexes now share one request.
