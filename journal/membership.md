# Membership: who must know about a joiner

## The problem

Two things need the list of peers. A repair must read the slot of everyone who could be inside. The cursor must skip
empty seats, or the bypass bound is the table's capacity and not the number of peers.

## Options

These were weighed by counting accesses, not built.

| Option | Cost |
|---|---|
| Always use every seat | Two peers in a table of 1,024 seats would sweep 4,096 domains in 2.5 s, ten times the promise |
| A high-water mark | Four peers in seats 0, 1, 2 and 63 could be passed 63 times |
| Read a shared roster at each release of a round | One more access in each hand-over of 4.7 |
| Read it once a round | A newcomer can wait 2N |
| A joiner waits for two beats of every peer | Built first. Nothing on any lock path. But a paused peer holds a joiner up for its whole lease, an unfenceable one for ever, and 1,024 peers took 31 s |
| **A repairer reads the roster bell, and a releaser does if it has not for 2 ms** | One more access in a repair, and at most one in 2 ms of releases. A joiner waits those 2 ms and for nobody |

Only fairness rests on the 2 ms. At first a releaser that heard a ring read all the seats with the lock held: 24 waiters behind a
death took 1.27 ms in the simulator, against a limit of 1. It now reads only the seats where it knows of nobody.

A dead seat stays on the roster until it is swept, because its slots may be the only proof that a domain is dirty.

## Detection

Watching everyone costs 600 µs a beat at 1,024 peers. Watching a fixed few finds a mass death only a few peers per
`dead_after`. So a peer watches two, and widens fourfold at each beat while none of them is beating.

Silence is capped for each read, not just counted between reads. A watcher that was paused together with its victim, as
when a word server or a whole machine stops, would otherwise come back to find a full second of it.

## The sweep

If every survivor went over every domain, each death would cost each peer 5 ms of a core that its worker needs. So each
does its share, and the full pass is taken in turns until one marks the life as swept. The case that this misses is a
stalled releaser that grants to the victim after the pass. That releaser knows whom it granted to, so it checks.

## What a beat costs

The figures here are from a 32-core AMD EPYC virtual machine that was shared, at load averages of 30 to 400. There a thread that only
sleeps and wakes costs 67 us a time, which is most of a beat. So the number of beats is all that matters. At eight to a lease of
50 ms an idle peer took 1.0% of a core on memory; at four, 0.8 to 1.0% under more load, of which the wake-ups alone were 0.5%.
With a lease of 10 s, beats 25 ms apart took 0.33% on memory and 0.72% over loopback, and 100 ms apart 0.16% and 0.34%.

Beats 100 ms apart for every long lease broke promise 4 in the simulator (263 ms for a lone survivor). So only a peer that asks for
more than the region's `dead_after` beats that slowly, and not while a death is unswept.

## A crowd that revoked itself

1,024 peers with leases of 10 s joined in 1.1 s on 16 cores. With the default lease they went through 3,095 lives in 4 s. A profile
showed the loop: colliding joiners left lives that nobody had won, each was swept, each sweep rang, every peer read 1,024 seats at each
ring and polled the baton every 3 ms, and the load made beats late, which brought more sweeps.

Now a joiner marks such lives itself, readings are spaced even for deaths, and a sweeper sleeps through another's turn. A peer whose
own beat was half a lease late also stretches its lease and its patience for 2 s. The same run then used 1,118 lives.

That left two loops, which showed with 1,024 processes on 8 cores of a busy 32-core AMD EPYC VM. They took 12 to 17 s to join.

- Readings of the seats were spaced to take ten cores, which is more than there were. Under strain they now take one.
- While a death was unswept, watchers fenced the repair life of any late peer. That was itself an unswept death with an urgent ring, so
  the load made more peers late. One seat had been through 13 repair lives in 2 s.

With both cut, and a grace while a crowd arrives, twelve runs on 8 cores took 0.6 to 0.9 s. Nine revoked nobody, and three revoked one
or two peers. On all 32 cores three runs took 0.2 s, and revoked nobody.
