# Damaged lock lines

## The problem

A corrupted lock line must give a named error or do no harm. The record had been guarded against this. The slots and
the signs had not: their header said that a garbled sign "costs time, never an answer".

Reading `Cell` suggested the first hole. A sweep then found the rest: eight states of a domain, each of its seven
lines, and 162 kinds of damage to each (flipped bits, garbage words, zeros, garbage lines), with the simulator's
checker judging. All eight states failed on the first run.

| Damage | What happened | Fix |
|---|---|---|
| Bit 16 of the door, while the last owner holds again | The shut door (e + 1, seat) became the open one (e, seat). A second peer won the splitter: **two owners** | A parity bit in every sign |
| A tag of the holder's slot | The slot read as torn, and so as it was one write earlier, before `claiming`. A repairer saw no holder: **two owners** | A torn slot of an unrevoked life stops a repair or a challenge |
| A tag of a free record | The record went back one step, to where its last owner's slot still said `claiming`. Waiters took that peer for the holder and waited for ever | A tear that lasts eight times `dead_after` is `corrupt` |

Two more came from thinking the fixes through. Each has a test that fails without its fix.

| Damage | What would happen | Fix |
|---|---|---|
| A tag of the record, whose last writer died long ago | The repairer blamed the tear on that death, and granted over a live holder | Only a life that is not yet swept explains a tear |
| Any slot, while a dead holder is being swept | The sweep skipped the domain and marked the life as swept. Once the slot was rewritten, a repair no longer read the dead seat, and the dirty notice was lost | The life stays unswept while such a domain remains |

## A torn slot: whose is it?

A slot that a crashed life left torn stays torn, perhaps for ever, so "torn means wait" must apply only to living
writers. But a life's *first* write, turned back, shows the life before it, and looks like just such a leftover.

| Option | Verdict |
|---|---|
| Stricter tags, or parity in them | Catches flipped bits but not garbage words, and halves the run of crashes that a cell outlasts |
| Believe the newer half too | Fails when the damaged word is in that half |
| Write the slot twice at the first lock | One more access on the first acquire of every domain in every life |
| **Write the slot once on opening the domain** | Chosen. The same write, away from the acquire |

These were weighed on paper, and only the last was built.

The first timer for a lasting tear had a bug of its own, which a simulator test found: it never forgot, so nine short
tears during one long hold added up to a false `corrupt`.

## Damage that a death explains

At first a tear was simply believed if a peer that could have been writing had just died, and the manual said so. That
broke the rule that damage never gives two owners. The same sweep of damage, run with the last writer or the holder dead
and the sweepers stalled, failed 10 of its first 15 tests at one flipped bit:

| Damage | What happened |
|---|---|
| The record, after its last writer died | The repair went back a step, and granted beside the live winner of the newer record: **two owners** |
| The same, with that winner dead too | Its epoch was granted again |
| A dead holder's slot | The next owner was told clean. After a dead favourite, it also got the same epoch |

A live heir passed at first, by luck: it was the first waiter, so the repair granted it the same request again. Taking
eight steps out of the finished fix, one at a time, showed that and three more gaps in the tests. Each removal now fails one.

The hard case is that heir. It writes nothing when it enters, so "the writer died halfway and the heir waits" and "the
write landed, the heir entered, and one word went back" are the same bytes. No witness in memory can tell them apart.

| Option | Verdict |
|---|---|
| Roll forward when the newer half is whole | Not when the damage is in that half. And readers without the lock have acted on the older half: a column could drop a row that its decider then commits |
| The door, the claim and the bell as witnesses | Anyone overwrites them, and a hand-over touches none |
| Call it `corrupt` when a slot shows a later epoch | A neighbour can see a record in a shared cache that then never lands, so a plain crash would give `corrupt` |
| The heir writes its slot on entering | One more access on every hand-over |
| Waiters withdraw while the record is torn | They lose their turns |
| **Waiters say `outside`, and the repairer waits for all of them** | Chosen. It costs nothing until a record stays torn |

Only the last was built. Its price is that a paused waiter holds up the repair of a torn record until it is revoked.

Three details came from thinking it through:

- The slots are read a second time, after the record is known to stay torn. In one scan, a waiter's `outside` could be
  from an earlier tear that its writer went on to finish.
- The mending is a write of its own. If it also granted, damage to *that* write would show the old torn record again, and
  the next repair would skip to the very same epoch.
- A creator's last write of the catalogue's record says which indices have lock lines. Turned back, it let the next
  creation wipe a live domain's lock. That write, and the new stamp of a reused index, are now made twice.

The extra write changed the simulator's random seating, and a test of repairs failed. It had passed only because its
repairer sat in seat 0, which is the seat that a blank door names. A repairer now signs the door that it shuts.

## What is left

One flipped bit [has since been told from a tear](bugs/flipped-bit-drops-committed-row.md). If the write that other damage turns back had committed a row, the row is dropped, and the next owner is told dirty. The bytes
are those of a writer that died just before its commit, in which case the row must not be assumed: it may have been an
abandoned draft. Keeping it needs every commit written twice, which is one more access on each append, or a
checksum in every word, and the record uses all 184 bits of its cell.

## Openings and farewells

Mailboxes are not formatted, so a word that failed its check counted as "no mailbox", and one flipped bit could let a life be swept
while a holder could still commit its rows. Formatting them would take 16 MB a stripe at 1,024 seats. Keeping each word twice hides
damage but cannot name it, since a writer may die between the copies. So a seat completes its own table at first use, and then writes
an anchor in another line. Damage to one line then hits the anchor, which harms no word, or a word, which the anchor exposes.
