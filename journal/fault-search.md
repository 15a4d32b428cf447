# The fault search, and what it found

## Where the checker stands

The first plan was to wrap `lock()` and `unlock()` in the test. That misses the catalogue's lock and the grants inside a
column's append, and it sees the first grants of a `lock_all` late. The checker wraps the lock protocol instead, below the
table. It sees every grant when it is made, and a scenario needs no calls to it. Data, rows and names are still judged
through the public interface.

It was wrong three times, each time by being too strict. It counted bypasses of a peer that was paused past its deadline and
had withdrawn. And it blamed the heartbeats when a fault aimed at a joiner revoked the life that the joiner had just lost
to another. Later, when timed-out calls began to leave their locks for the sweeper to give back, it took such a domain
for idle. It now requires those locks back within 250 ms first.

## Bugs

| | Found by | What happened | Fix |
|---|---|---|---|
| 1 | `steps`, on its first run: a pause, then a kill | An heir on the releaser's host entered on a record that was still only in their cache. Its own torn write then mixed with the version before. Other hosts read damage, or a record two epochs old | Write the record back on entering |
| 2 | `steps`, at 12 second faults for each first | A repairer with a lagging roster granted to a waiter that had been revoked and swept. Only releases followed up such grants, so the domain stayed in a dead life's name | Repairs follow them up too |
| 3 | `orders`: 3 peers, no fault | **Two owners.** A releaser read a neighbour's unflushed "waiting" from their cache, and granted. A repairer on another host found a grant with no request behind it, and moved it on while the waiter entered | Write the heir's slot back before granting |
| 4 | Predicted from 3, then shown by `orders` | A reader without the lock returned a row from a neighbour's unflushed record. The host then lost power, and the row with it | `Fabric::secure()` wherever a record or an entry is reported |
| 5 | Predicted from 2. No search found it; a script did | A peer granted to a swept waiter and left at once, which spared the others a sweep | It leaves as if it had died |
| 6 | `swarm`, once loads could outlast a revocation | A revoked peer read the next owner's rows where a list of promises had been, and reported `corrupt` | Check for revocation first |
| 7 | Reading, then a script | The watch that tells damage from tearing never forgot. Nine short tears in one long hold gave a waiter `corrupt` | Forget at a whole read |
| 8 | The removal tests, by accident | Over a network, a hand-over fetched the next slot in one batch with the record. A batch is not ordered, so the slot could be older, and a waiter lost its turn | Read ahead only with a claim |
| 9 | The removal tests, by accident again | A life was paused inside the read that decides entry, and revoked. The read then showed a grant to its seat's next life, whose first request had the number that the old life never got to write. `lock()` returned that epoch to both | Confirm access after that read |
| 10 | A script written to attack the dash | 256 callers of `try_lock` kept a dead holder's domain past 250 ms. See below | The lowest repairer waits briefly |
| 11 | The removal tests, by accident a third time | As in 6: `truncate` read the next owner's rows where its position had been, and blamed its caller with `invalid_argument` | Check for revocation first |
| 12 | The second run of a billion acquires, at one seed of 3 peers | A releaser knew of nobody ahead of the cursor, cleared the bell for a new round, and died before it wrote the record. The repair went on from the old cursor, to a joiner. A stalled waiter behind it had lost its ring, and was passed more than N times | The repair rings for it |
| 13 | The same run, started again after that fix | Over a network a releaser queued the clearing of the bell and consulted its roster. The write was held up for 7 ms, while a peer joined and rang. It erased that ring, and the round left the joiner out | Consult the roster again once the clearing has landed, in the same round trip |
| 14 | The same run, started a third time | A heartbeat read its own sweeper's ring of the roster bell from their cache. That ring landed later, over a joiner's, so the bell looked unchanged and the joiner was admitted unknown. It showed as bypasses, but a repair could have missed that peer inside | Write the bell back before reading the seats |

Bugs 1, 3 and 4 have one cause. The design asked only that a revocation write back its victim's lines. But a store in a
shared cache is visible to a neighbour before it is to anyone else, with no fault at all.

Bug 3 shows why there is more than one search. Swarms had made over 30 million acquires without meeting it, and still
missed it after threads were made to stall between a store and its flush. The exhaustive search met it in under a second.
That was partly luck: it takes three pre-emptions, and a spinning repairer happened to give up its turn for nothing. When
the scenario's deadline changed, the search lost it again, which a removal test showed. It is now scripted.

Bugs 8 and 9 came out because unrelated removals were "caught" by the same broken promise, in the same trial. They had only
shifted the random numbers onto a failure that the intact library had too. The removal script now runs the intact library
alongside, and swarms have a mix that always takes the network's paths.

The run of a billion acquires could not have met bug 9: the simulator still cut a load short at its revocation then. A
harsher model of the fabric found more than a longer run did.

A third such accident was no bug but a matter of counting. Over a network, a claim and the first reads of its release
travel in one batch. A waiter can announce itself after that batch and before the winner's `lock()` returns, and then see
N + 1 returns. The first was decided before it announced, so the checker leaves that one out. Reading ahead only while the
cursor rests would give N by either count, at a round trip more for each release during a round.

The first form of that exception was too wide. It excused any winner that had been called before the announcement, even
one that made its claim afterwards. Now the winner must have asked for no line since the announcement.

## What the removal tests changed

The first pass over the source showed that the search could not fail in several ways:

| Removed, and nothing failed | Why | Added |
|---|---|---|
| The heartbeat itself | Everyone was revoked every few milliseconds and rejoined. That breaks no promise | A peer that no fault struck must not be revoked |
| Every write of the claim | Each acquire fell back on a repair | An idle domain must be taken in 8 accesses |
| The second read of a torn cell | It needs a reader stalled at one exact word, and then a rare history of the slot | The `cells` search |
| A departing peer's check for unswept lives of its seat | No scenario left right after joining | One that does |

One mutant looped without letting virtual time pass, and grew to 35 GB. Mutants now run with limits on memory and time.

## Steps that only save time

The first complete pass left 71 removals as harmless, each with a reason, and five with neither a catch nor a reason. A
reason is not a test: it stays green when the step stops saving anything. So each now has a script that steers three peers
into one state and counts accesses, round trips or repairs.

The five were all needed or replaceable:

| Removed | What it takes to show the harm |
|---|---|
| Giving up the splitter's win when a repair begins | A favourite that backs out between its challenger's last look and its repair, and a second repairer. Then two owners |
| Not entering on a torn record | A favourite's hand-over, with the door still open, and damage that turns the record back. Then two owners |
| The wait at the end of `truncate` | Only a look at the memory after the call |
| Writing back a catalogue entry that was read | A neighbour's store between the reader's invalidation and its load |
| A fence in reading ahead | Nothing: the dash replaced that code |

Four steps were needless, and are gone: a fence before a commit that every caller had made already, the first write of a
new domain's claim, a mender's exception for its own slot, and a fence between the dash's last two reads. The first had
been hiding two others. With it in place,
neither of the callers' fences could be missed.

One catch had been hollow. A test asserted that a repair starts over when a peer joins, but no run showed any harm in not
doing so, because a simulated fence landed its writes at once. Over a network they wait for the next read, and a joiner can
enter meanwhile. The simulator now has such an outbox, and the removal gives two owners.

Sixteen catches by scripts were suspect, since a script also fails when the step that it aims at has moved. Scripts now say
when their scene was not set, and that does not count. Some real-time tests "caught" about a dozen removals by running out of
address space under the limit for mutants, which only reading each finding showed.

A pass was slow when each mutant met the searches in a fixed order. `catches.json` remembers what caught each, so most of
a pass is now compiling.

## A crowd that only tries

The dash raises a flag that names no epoch, so the worry was that many callers of `try_lock` could keep a dead holder's
domain from being repaired. They could, but not because of the dash. A caller with no time gave way to every other
repairer, and its own sweeper could not get a turn while it spun. With cheap batches each call also overwrote the claim,
which is how the others learn that a repair is under way.

| Worst time from the revocation to the repair, in virtual time | Before | After |
|---|---:|---:|
| 63 callers, `overlapped`, a record that names its owner | 2.2 ms | 1.6 ms |
| 256 of them | Not done at 260 ms | 3.2 ms |
| 256 callers, 2 ms round trips | 118 ms | 19 ms |

Now the lowest of such repairers waits for as long as the others need to see its flag, and a caller that was turned away
looks before it claims. The first alone mended the network and left the second row as it was. No swarm had met this: their
peers rest between calls, and mostly wait.

The same experiment showed that callers whose deadlines are about three accesses away serve each other very badly: 16 of
them got 2 grants in 10,000 access times, because each repair grants to a waiter that is just leaving. A random back-off
from repairs raised the grants of `try_lock` by up to 2.6 times, but cut those of such callers over a network from 466 to 4, so
it was dropped. No promise covers a caller that will not wait, and one that does wait is served among them.

## A stricter N

The checker used to take every seat that a run had used for N, which is generous when there are spare seats. It now follows
beats and rings, and counts a seat only if it was taken during the wait or if some live peer had not yet heard that it was
empty. The library passed. The one alarm was the simulator's own: a thread that sent another's reads from a shared outbox
was taken to have asked for them itself.

## The second billion

The first billion acquires had found nothing. The second stopped three times, on bugs 12, 13 and 14, each about once in a few
hundred million acquires. All three need a join at one exact moment, and none came from the changes of that day. Bug 13
needs the outbox. Bug 14 showed as a third bypass among two peers in a region of more seats, which only the stricter N objects to.

Bug 14 has the cause of 1, 3 and 4 again: a store is seen in a shared cache before it has landed. The roster bell had been
thought safe since no value is written twice. But one value can be seen twice, before and after another's has come and gone.

A search that is still finding bugs at its last billion has probably not found them all. The next hours of it should go to
swarms of two and three peers with many joins, where all three were met.

## Submits and offers

The search over offers was written from their headers and source, after them. In its first 7,000 seeds it found:

| Finding | Cause |
|---|---|
| A submission ended as `revoked` | Its row had not fitted, and the life then ended before the commit. The error of one took the place of the other |
| An append with a short deadline spun without letting time pass | It would not wait behind another thread of its own peer |
| A waiter was passed N + 1 times, in one run of 400 | The releaser had heard the waiter's seat ring for its new life while it still thought the old one live |

Over a network the same could happen while the releaser's heartbeat was unanswered. It now gives every seat a turn then.

No row was lost, doubled or out of order. About one run in fifty ends a submission as `unknown`, because its offer was in
doubt and the column was truncated before it could be settled. The search allows that.

Three apparent hangs were the simulator's: a killed process waited ten seconds to close its table, a task on a stated
network never gave way, and a delayed task let its siblings run into the cache that it had locked.

## A finding on mixed paths

At e4f4fa1, `swarm/raw/110944/16/1000` breaks promise 5: a waiter is passed 17 times among 16 peers. Its peer had begun a new life some
7 ms before, and one holder passed over its seat twice. In that trial, peers change between the paths for memory and for a network, which
no real region allows. The search waits out the longer notice of such a mix at a peer's first join, but not at a later one. That is the
cause: see [search-passes-waiter-17-times](bugs/search-passes-waiter-17-times.md).

## A stricter judge of revocations

The search used to excuse any revocation of a process that had ever been held up, for however short a time, or had ever closed a table. One stall of a microsecond therefore excused all of
that process's later lives, and the promise that a pause shorter than the lease costs nothing was not judged. `sim/check/excuses.hpp` now asks for a cause in the life that ended: a hold-up as long as the lease, a cut link
to memory, or a close. A revocation as `exited` of a process that runs is never excused.

The rule took three tries, and each failure was the judge's.

| Rule | What it flagged |
|---|---|
| The cause must come after the process's last revocation | 3 of 600 seeds. A process can have two tables, and an accuser that is paused completes an old life's revocation after a newer one's |
| After the life's first write to its door | 9 of about 1,600. A peer that closes gives up on a revocation that does not complete, and is later revoked as silent. And two resets of a connection 260 us apart cost a lease of 2 ms, since a link looks for its server only every 10 ms |
| The same, with a close as a cause, and a reset as a hold-up of 10 ms | None in 2,100 seeds of three mixes |

So it found no fault in the library. `orders` holds every peer up without limit, and so still does not judge this.

## A release that times out

Once a failing call's release began at once, and no longer after a read, three seeds said that `try_lock` never took an idle domain. It was not idle. The release had timed out, the library's own thread had timed out on it too, and its
next try was 64 ms away. The search has always waited up to 250 ms for such locks to be given back, but it took a lock for given back as soon as its release began. It now waits for the release to end, within the same limit.
