# The sweep when many die

## The problem

One victim's 4,096 domains were reclaimed in 54 to 109 ms over word servers. But on 32 machines, with dozens of lives
ending at once, the benchmark's `reclaim_max_ms` often passed 250 ms and reached 2.4 s. Stripes had been out in those
runs, so it was not clear how much was ours.

That key runs until the life is *marked* as swept, which can be long after its domains are free. So `fablock-reclaim`
now times three things for each victim, and it and `fablock-growth` take many victims. The victims sit in the lowest
seats, whose turns came first. With every server up, the old sweep was far worse than the cluster had shown.

## What was wrong

| Cause | Found by | Now |
|---|---|---|
| A repair that met another's flag asked the control plane whether that life was revoked. In a batch that is a round trip for each domain, with all the batch's flags up, so the other sweepers met those | Reading. Then the audit left 510 domains orphaned for 60 s, and did not once this and the next three were changed | A batch goes by the roster |
| The turn of rank r was r × 20 ms away, and each death put it off | The simulator: 616 ms | The baton |
| A busy domain nearly always looks abandoned, since its record is read a round trip before its slots | Reading | A record that has moved settles it |
| One thread took all stripes, and a batch spanned them | `--stripe-out` | A thread for each part |
| A watcher spent a round trip on each late seat at every beat, and revoked one seat at a time | A trace of batches: a cut-off sweeper's flag stood for 2 s | One question a beat, and revocations travel together |
| A victim that rejoined narrowed its watcher's view, and the silence of those behind it was counted from nothing | `--rejoin`: 13 s from the cut to the revocation. In the simulator, 2 of 24 were revoked | A silent seat stays watched |
| A census of a dead holder's domain read every dead seat's slot | Counting | It starts with the seat that the door names, and stops at a dead holder |

The two watcher bugs are not about promise 4, which starts at the revocation. I looked at detection only because
a sweep was waiting for it.

## Who goes over all the domains

| Option | Result |
|---|---|
| Turns 20 ms apart | The last of 64 seats waits 1.26 s if the others are paused or rejoining |
| Turns at 15 ms × log2(rank + 1) | Built. Good in the simulator. Over loopback one stall of 80 ms brought all 32 survivors into the pass at once, and round trips rose from 3 to 14 ms. The worst reclaim was 284 to 401 ms in three rounds |
| Rank only among the seats that are beating | Not built. A rejoining peer beats, and cannot sweep |
| **A baton: one word, and the last to write it has it** | 142 and 167 ms in the next two rounds, on a busier machine. Only running sweepers bid, and one more joins every 60 ms at most |

Handing the baton back does not work, since a peer that has not yet heard of the mark would bid again and leave it
taken. So a bid carries the number of lives ended, and lapses when as many are swept.

## Figures

Over loopback with 2 ms round trips, 4 servers with disks, 2,048 held domains, and 5,000 locks a second on 2,048 others.
Each cell is the range over rounds of the worst victim, in ms. The 32-core AMD EPYC virtual machine was shared, with a
load average of 19 to 58. The old code ran one to three rounds where it
finished at all, and the new code three. "None" means that no round ended in 50 s, and in another try none in 120 s.
A round ends only with the last mark, so the domains may have been free sooner.

| Faults | Reclaimed, before | After | Marked, before | After |
|---|---|---|---|---|
| 32 of 64 at once | None | 97 to 142 | None | 133 to 193 |
| 62 of 64 at once | 1,573 to 2,926 | 126 to 170 | 1,591 to 76,464 | 155 to 255 |
| 48 of 64, 20 ms apart | None | 653 to 720; medians 88 to 97 | None | 682 to 755 |
| The same, and they rejoin | 10,161 | 1,225 to 1,350; medians 124 to 197 | 10,380 | 1,247 to 1,386 |
| One of 16, then a stripe out for 1 s: the other stripes' domains | 1,093 | 59 to 118 | 1,130 to 1,135 | 1,049 to 1,121 |

"Before" has the dash. Without it, 32 of 64 took 704 to 1,470 ms.

The worst cases that remain are victims cut off in the middle of repairing an earlier victim's domains. Such a peer may
still write those records, so nobody can take them until it too is revoked. In the rejoin case that can take two
`dead_after`, because each rejoined peer becomes the nearest watcher and starts with a narrow view.

In the simulator, on local memory, the worst victim in ms with seed 1:

| `fablock-growth` | Before | After |
|---|---|---|
| `--victims 32` | 27 | 22 |
| `--victims 63` | 338 | 193 |
| `--victims 63 --gap-ms 10` | 616 | 65 |
| `--peers 256 --victims 250` | 209 | 112 |
| `--peers 2 --domains 65536 --held 65536` | 480 | 123 |

Trimming a repair's 15 accesses would have bought a lone survivor about a third. The threads that stripes needed anyway
buy a factor of 8, if it has the cores.

## A dead dash on a live holder's domain

Nothing in memory tells a dash's winner from a loser that has not yet announced itself. So while a live peer's slot and
a dead one's both say `dashing`, the dead life cannot be marked: it may be the one inside. The sweep waits for the record
to move, and meanwhile only reads. At first such a domain held up the mark of every later death too. Now a retry reads all
the slots, and the domain holds up only the seats that may hold it.

## Two smaller holes

**A grant to a dead ringer whose seat has a new life.** A ring names no life, so the releaser took it for the new one's,
and never followed it up. It now checks the slot if it has learnt of any revocation since its last release of that domain.

**A swept mark could outlast the repair that it rested on.** A sweeper could see a neighbour's repair in their host's cache,
mark the life, and lose the repair with the host's power. The dirty notice went with it. I found this by reading. My first
test passed without the fix, because the sweeper's next look wrote the line back; the one that strikes at each look fails.
