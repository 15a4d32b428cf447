# An office's own lock

## The problem

[The model](office-model.md) took the office to be an ordinary lock. But a steward with a life of its own has no seat among the peers, and so no slot, no roster and no sweep. Its takeover must also work while stripe 0, which has the seats, is out.

## Options

| Option | Outcome |
|---|---|
| A domain's lock with one more slot | Not built. Its repair needs the roster on stripe 0, and 1,024 seats use every number that a record can hold. Its queue and its bound on bypasses are of no use, since nobody waits for an office |
| A splitter alone | Not built. It may have no winner, and then needs a repair of its own |
| **Flags that name a life** | Built. Raise one, read all, and give way to any that is not revoked. A death needs no repair |

Reading 1,025 flags is 64 KiB, twice for each take. That is once for a term, so it was not packed.

## What damage changed

The first draft took a flag that failed its check for a lowered one, so that zeros would do for a new office. Zeros over a raised flag then give two holders. Using the term line as a second witness was dropped, because a loser may already have overwritten it.
So a lowered flag is a checked word too, eight times over, and a wholly damaged one counts as raised while a peer sits in that seat.

That alone would let one damaged line block the office for every later peer of its seat. So a holder lowers the damaged flags of empty seats. Its write can land on the flag of a peer that has just joined, which could then win with its flag down.
A taker therefore reads its own flag again, in the round trip that reads the term line. `spec/term.pml` fails without that (`READING_ITS_OWN_FLAG`), and without each of eight other steps. It has 557,000 states with two peers, two deaths and two damaged lines, and 764,000 with three peers.

The redo first came after the write of the term line. It now comes before, so that a sound term line says that all earlier terms are whole, and a paused passer-by holds up no sweep.

## When a steward is taken for dead

The watch reuses the peers' own `Silence` and `Strain`, so a stalled watcher accuses nobody, and a steward that has made a late beat asks for 400 ms. A wrong revocation counts as a late beat. Without that, each new life would start with the short lease on the same crowded machine, and be revoked in turn.

The heartbeat has a thread of its own. A beat from the steward's loop would be simpler, but a redo or a first take of thousands of columns would then look like a death. Beats do not wait for each other's answers, so distance does not thin them.

In the simulator, a holder was killed and paused before each access of a whole term: as a peer, as a steward on memory, and as a steward 2 ms from its server. The next holder was in within 250 ms every time. Nobody was revoked through 600 ms of stalled disks, a leader's pause of a second, or a failover.
