# What became of a row that went to a steward

## The problem

An offer dies with the hold that it names, so taking the column's lock decides it. A parcel names only an office. Any later steward may judge it, and a successor may redo a pass long after the steward that made it was revoked.
So three old arguments fail: that `settle` may answer once it has the lock, that a sweep may go on once the holder is revoked, and that a revocation fences a leader's rows. The design's models had shown the last two.

## When parcels are final

| Option | Outcome |
|---|---|
| The steward is revoked | Wrong, since a redo lands rows later |
| A farewell moves the sender's cursor past its life | It needs no line of its own. But it destroys the number of the last parcel that was judged, which is the only proof of "never" |
| A farewell that binds later stewards, as the design had | A sweeper that finds no steward must take the office just to write one |
| **Each steward reads the revocations after its term line lands** | Built. A closed term then proves finality by one read, and a farewell only has to speak for the present term |

The first version of a term wrote its line and then did the redo. A waiter could then learn nothing from a holder that serves nobody, and would have waited out that peer's lease. With the redo first, any sound term line says that all earlier terms are whole.

A waiter that has to close a term does so as a life of the office's own seat, where there is one. As its own life, a pause there would hold up every fenced domain until its lease ran out.

The steward polls the revocations every 20 ms on a thread of its own. A bell would save 10 ms on average, and an idle steward 50 reads a second, for one more volatile line and its resends. It was not built.

## Tokens

An offer's "no" is concluded from finding no verdict anywhere, which needed a count in the token, rulings and gaps, and still had [four holes](bugs/zeros-over-verdict-and-ruling.md). Here every answer needs a line that proves itself:
a bounce under its seal, or a cursor that stopped short of the parcel. The log of kept lines therefore has no count and no order between its writes, and a restore can simply wipe it. `Fate.NoDamageToTheOfficeGivesAWrongAnswer` tries every subset of six lines, with zeros and with garbage.

Two traps showed while it was designed. A restore sets a cursor back, which reads as "never judged", so that conclusion also needs the dead life's opening, which the restore wipes. And parcel numbers wrap, so "at or after the cursor" would deny a row that is 2^31 parcels old. It covers only the next 16.

A dead life's successor in the seat copies only the verdicts that it may not have seen. Each seal says how many earlier parcels were undecided, so that is one parcel for a quiet sender, and not 16.

Settling by the frames alone would take a lock for each column, and take each from its steward. By the seals, a parcel for 100 columns is settled within 8 round trips in the simulator (`Fate.OfAHundredColumnsTakesAFewRoundTrips`).

## Fenced rows

In the release, a process that holds any guard takes each column's lock for its rows. A review measured a median commit of 4.1 s with 64 such writers, against 52 ms.

| Where a sender says that it has fenced rows | Outcome |
|---|---|
| A bit and a reach in each guard's slot, as the design had | It is the most exact. But another thread would write the slot of a lock that is held, a process may hold 200,000, and each new guard would cost a round trip |
| Nowhere: every repair waits for the dead life's parcels | A paused steward would delay every reclaim, and every repair would need every stripe |
| **One line for the life, on every stripe** | Built. It costs one round trip in a life. A repairer reads it once for each death, along with its last read of the record |

The price is that all domains of a life that has declared wait for its parcels, and need every stripe. A revocation needs every stripe too. If lives ever become local to a stripe, the line should also name the stripes that were sent to.

The design had every unlock wait for the undecided parcels. That would add milliseconds to a short lock in any process that submits. It is not needed, since a successful unlock frees the rows anyway. Only three releases wait: that of a tie,
that of a guard under which an append ended in doubt, and that of a guard which the library has given up in a life that goes on.

A repair after a mass death skips the slots of most dead seats, once it knows that the domain is dirty. The real holder of a free record may be among them, so such a repair asks about all the dead, once for each change of the roster.

## What the fault search found

The scripted tests, which stop the steward, the sender and the sweeper at every access, all passed at once. About 300 seeds of the search, with leaders and their helpers sending every row to an office, found no row that was late, lost or doubled. They did find three mistakes.

| Finding | Cause | Fix |
|---|---|---|
| A reclaim took 381 ms | Only a steward that had written its term line was timed. One that stopped during its redo was left to its lease | Whichever life has the office's seat is timed |
| That one, and another of 347 ms | A sweep tried again only every 64 ms at worst, and a steward's silence counts only while it is watched closely | A sweep that waits for a steward tries every 16 ms at least, and a farewell gets 50 ms where it had 80 |
| A live sender's token gave `truncated` | Its run had been bounced, and waited for a later run's verdict before it went back to the queue. The caller left then, with a token whose verdict nobody had kept | A bounced run is marked at once, so that caller hears "not committed" |
