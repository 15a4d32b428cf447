# A revoked holder's domain is free and dirty at once

## The problem

A sweep writes each domain that the dead held. That took 1.1 to 4.4 s for 200,000 by path, and over 250 ms for 8,000 on a link of 1 Gbit/s. We asked who waits for those writes.

| Who | Before the sweep has come |
|---|---|
| `lock`, `try_lock`, `append` | Repair their own domain, in about ten round trips |
| `status`, `top`, `metrics`, a timeout's message | Call it orphaned and dirty, or its holder revoked |
| A reader of rows | Never looks at the holder |
| A peek, if the holder had written | Gives the dead holder's epoch, and dirty |
| A peek, if it had not | **Gave the epoch before, and clean** |

So only the last waited, against the manual.

## Options

| Option | Verdict |
|---|---|
| A faster sweep | Not enough. A domain needs about 18 accesses, so some count is always too large |
| Lockers enter on a revoked holder's record with no repair | Not built. The repair is what keeps two survivors apart, and a caller's own is already in time |
| No sweep at all | Not built. A seat's next life has every domain in its footprint until the sweep, and a dead dash ends only with it |
| **A peek proves the death for itself** | Chosen. No write changes, so no argument for the lock does |

## The proof

`holder_is_dead()` must never give out an epoch that a live peer holds, or will. An owned record names its seat, so that slot and the revocation settle it. A free record is harder, since a dead loser of the splitter looks like a dead winner.

Our first idea was to read every slot and find only the dead among them. That is wrong. A live peer may have written the claim last, seen the door open, and stopped before it wrote its slot. It will still win.
So the reader wants, in this order: the door shut, the claim in a seat's name, that seat's slot showing a life that may hold, that life revoked, and no live slot that may hold. Whoever wins has read its own claim back before
the dead one overwrote it, and so has a slot that shows. A dead favourite needs no claim, since every later challenger reads its slot and stays out.

`DeadHolder.IsNeverGivenTheEpochOfALiveRival` stops a rival at each step of its call, and kills the victim at each step of its own.

## What remains

- A caller that comes to repair overwrites the claim, and so hides the proof until its repair has landed. So does the seat's next life, once it opens the domain. A handle remembers a death that it has reported. Another handle gives the
  earlier epoch meanwhile, as all did before. The bytes are the same in both answers.
- So does a rival that was turned away during the hold: [peek-calls-revoked-holders-domain-clean-after-a-rival](bugs/peek-calls-revoked-holders-domain-clean-after-a-rival.md).
- Several sweepers can fill one link, and callers then queue behind them: [hundreds-of-peers-reclaim-late](bugs/hundreds-of-peers-reclaim-late.md).

## Cost

A peek with a seat pays nothing unless its roster has an unswept death. One with no seat reads the door and the claim on memory, and over a network the door in the same round trip. If the domain is held or has a favourite, it reads a slot too, and
asks whether a holder is revoked, which is up to three round trips more.

## A test by another model

It recorded 95,000 peeks beside 65,000 grants and 1,229 pauses and kills. None was torn or falsely dirty, and none went back. It found the rival that hides the proof.
