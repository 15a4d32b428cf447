# Why a mass death was still reclaimed late

After [fewer round trips and bytes](fewer-round-trips.md) the simulator freed the domains of 32 deaths among 64 in 109 ms. On real processes 11 to 20 of 31 lives were late, and the longest took about 470 ms.

## Where the time went

I had each sweeper print the time of each step, in that scene: 64 peers, 20,000 rows a second, three mirrors 2 ms away, 31 killed and restarted. The cores were 76% busy. 15 lives were late, and the longest took 394 ms.

| What the trace showed | Why the simulator had not |
|---|---|
| The revocations came over 350 ms, and one peer often got a second death during its pass for the first. A pass is ten round trips with its confirmation, so that death waited up to 180 ms before its own began | Its victims sat in every second seat, so each had its own sweeper |
| A round trip took 8 ms before the kills, since the sweep shares a link with writes that are mirrored. From about 250 ms on it took 17 to 27 | It had no load |
| Each pass left 150 to 270 leftovers, which were columns owned by the *other* dead. Each retry read the slots of all the dead, and every seat's slot where nobody was repairing. Round trips rose as those retries began | Its victims never committed, so no record was owned |
| `lock()` by an idle peer took 238 ms in the median | No test counted a caller's round trips |

The suspect had been the last change to the sweep, which made a pass shorter. I did not bisect, but the first three causes are all in the code before it too.

## What changed

Times are from the simulator, behind the real server, with each change left out in turn.

| Change | With | Without | Test |
|---|---|---|---|
| A thread that begins a pass starts a relief, which takes the next death. A part has at most four | 201 ms at a round trip of 24 | 286 | `PromptReclaim.DeathDuringAPassReclaimsLate` |
| A retry reads only its own dead's slots | 1 slot for each leftover of another | All the dead's | `AnothersDomain.IsWatchedWithoutReadingEverySlot` |
| It does not look for hidden repairers in another sweeper's domain | The same | Every seat's | The same |
| A record that says "serving" is no leftover. Its owner wrote it, so this death cannot have granted it | No retry | Retried until the other sweeper is done | `AnothersDomain.IsNoLeftoverIfItsOwnerWasServing`, and the model |
| The second look travels with the opening of the domains | 1 round trip, by counting | 2, if any record is owned or any domain was open | |

A caller behind a dead holder, at a round trip of 10 ms (`PromptReclaim.TakesACallerTenRoundTrips`):

| Left out | The record is free | It is owned |
|---|---|---|
| Nothing | 106 ms | 96 |
| Its patience runs from its first look | 114 | 106 |
| The record is read again with the slots | 114 | 106 |
| Behind a dead seat it reads every slot at once, and follows no hints | 106 | 116 |
| Its repair life connects as the repair begins | 124 | 114 |
| All four | 145 | 145 |

The cost is up to three more sleeping threads for each stripe, in a peer that has swept over a network. If none can be started, later deaths wait as they did.

## Tried or weighed, and dropped

| Option | Why not |
|---|---|
| A thread for each batch of deaths | A domain that cannot be cleared would keep one for every death, and a peer with no thread to spare would not sweep at all |
| Spreading the duty over the seats by a hash | In a mass death it falls to peers that are dead and not yet revoked |
| Reading the count of domains with the records | It saves one round trip of seven, and costs two whenever domains have been made since |

My first second look was requested before the opening and never again. A sweeper that stalled in between then met another's repair, which `Sweep.LeavesARepairAloneThatBeganAfterItsLook` caught under one timing and not under the next. It now looks again after a slow opening, and passes under 39 seeds.

## On real processes

Two runs of the sweep's changes at 99% of the cores were late throughout, and say nothing. These took turns on an idle machine of 32 cores, each with 31 deaths among 64 peers:

| | 3dc3d76 | 1a50a50 |
|---|---|---|
| Lives that were reclaimed late | 3, 7, 2 | 0, 0, 0 |
| The longest `lock()`, in ms | 221, 242, 218 | 204, 161, 222 |
| The longest until all of a life's domains were free | 375, 344, 254 | 164, 195, 153 |

## 192 peers

One earlier run carried a third of its load before anybody was killed. I guessed that reads of all the slots had filled the link of 1 Gbit/s. The simulator says no: 192 peers at 5,000 rows a second and a round trip of 8 ms
took about 30 MB a second of the link's 125, made no repair, and committed 4,934 rows a second against 4,940 on a link eight times as fast. That was one server and no mirrors. The cause of that run is still not known.
