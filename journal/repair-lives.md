# A repairer that stops

## The problem

A repairer's flag keeps others out until its peer is revoked. With a `dead_after` of 500 ms, a survivor paused in a sweep kept a
dead holder's domains locked for 506 to 1,136 ms, against a promise of 250. Leases of 10 s would have made that 10 s.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Make the late write harmless | Somebody must write the record in the end, and plain stores cannot be made conditional |
| A short lease while repairing | A pause of 100 ms would cost a peer its own locks, and a command under `fablock run` its protection |
| A second seat for repairs | There may be none free, and a joiner could be refused a seat that is only borrowed |
| A second revocation counter for each seat | Every back end changes, and revoking the peer would no longer stop all of its writes at once |
| **A lower life of the same seat** | No back end changes, since revoking a life already ends those below it and no others |

The price is that lives go up in steps. The step trades the repairs that can be fenced in one life against the peers that a seat can
ever have. At 16 those are 15 and 268 million; at 100 a region of 64 seats that saw 100 joins a second would last under a year.

Waiting until a sweeper meets the flag uses up most of the 250 ms, so the watchers act on silence alone, whenever a death is unswept.
They may fence a peer that was not repairing, which costs it one number.

## A flag that is half raised

A peer that stopped inside the line that raises its flag left a tear, which looks the same as damage that hides a winning claim. The
options were weighed by argument.

| Option | Why not |
|---|---|
| Believe a tear in which two or more words are old | It would add a kind of damage that gives two owners |
| Write every claim twice | An access more on the fast path |
| A witness in the claim line | Anyone may overwrite it |
| **Write the flag twice, first with an odd sequence number** | Chosen. Every word shows the parity, and a repair costs one access more |

## When the fifteen are used up

Such a peer repaired as itself under its whole lease. A larger step would only put that off, and would use up a seat's lives sooner.
Now a sweeper revokes the peer itself on the same terms as a repair life. That breaks its lease, which costs a library only its locks.
It would leave a command under `fablock run` unprotected, so that peer abstains.

## A waiter on a slow link

Reclaim took 278 to 568 ms through mirrors behind loaded proxies, which we first put down to the proxies. A round trip there took about
12 ms. A sweeper leaves a domain to its own peer's waiter, and that waiter asked why the record stood still only after 30 round
trips. While a death is unswept it now asks after 10 ms. The worst of five timings in the simulator:

| Round trip | Before | After |
|---|---|---|
| 2 ms | 97 ms | 52 ms |
| 8 ms | 390 ms | 149 ms |
| 12 ms | 372 ms | 145 ms |

## A lone survivor

Each repair read the slot of all 255 dead peers, which took 660 ms for 4,096 domains. Dead slots can only say "dirty", so one that
does is enough. `LoneSurvivor.OfManyPeersReclaimsAllTheirDomainsInTime` records the time in the simulator.
