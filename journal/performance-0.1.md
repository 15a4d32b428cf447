# The figures of 0.1.0

This was the performance page of the first release. [The present one](../docs/performance.md) has what has been measured since.

All figures are for the emulated fabric, on a 32-core AMD EPYC virtual machine. [benchmark.md](../docs/benchmark.md) gives
the job and the method. The headline load is 64 peers, 4,096 domains, 400,000 appends a second, Zipf 0.99, and 600 ns
for each line of the lock table. Every run checks every answer. None had a violation, except that the Request strategy
passed a waiter more than N times in one run with faults.

```console
scripts/compare                     # every table and plot here; about 25 minutes, and it needs the machine to itself
scripts/compare --only simulated    # or one part
```

A cell is the range over three seeds, run in turn with the other locks. *Best published* is the best of the bakery,
Peterson's tournament, Triangle and CME's Request strategy. `tuned` is the fastest lock that we can make of their parts.
*Limit* is a ticket lock on a fetch-and-add that the fabric does not have. *Baseline* is commit `5bf840a`, a recoverable
bakery. A dash is not measured. The bakery and Request are left out where they are slow to simulate and far behind.

## Targets

| Measure | Must | Aim | Worst result | Verdict |
|---|---|---|---|---|
| Idle acquire | 8 accesses | 5 | 6 | Met; aim missed |
| Acquiring again | 3 accesses, and 10 for its challenger | 2 | 2 and 8 | Aim met |
| p99 wait, headline load | 11 µs, ½ published, 0.65 `tuned` | ½ `tuned` | 9.7 µs, 0.32, 0.55 | Met; aim missed |
| p99 wait, Zipf 1.2 | 13 µs, ½ published, 0.65 `tuned` | ½ `tuned` | 12.0 µs, 0.34, 0.55 | Met; aim missed |
| p99 wait, `overlapped` | `tuned`'s | 5 µs | 6.7 µs, 0.79 `tuned` | Met; aim missed |
| Highest rate | 2.5 M/s | 4.2 M/s | 3.6 M/s | Met; aim missed |
| 256 peers | 15 µs and ½ `tuned` at 4 M/s | 20 µs at 8 M/s | 11.3 µs, 0.36; 19.97 µs | Aim met, barely |
| 64 processes: rate, and `lock()` | 400,000/s, 0.7 `tuned` | 1.5 M/s | 400,000/s, at most 0.70; 1.1 M/s | Met on idle cores; aim missed |
| 64 processes: p99 wait | 2 × no lock + 25 µs | | 71 µs against at least 76 | Met on idle cores |
| Revocation to next grant | 2 ms | 0.2 ms | 0.19 ms | Aim met |
| Reclaiming 4,096 domains | 50 ms | 5 ms | 33 ms at 2 peers, 8.4 ms at 1,024 | Met; aim missed |
| SIGKILL to next grant, host survives / lost | 10 / 65 ms | 2 / 55 ms | 1.4 / 50 ms | Aim met at one fault a second. **Missed at five kills a second: 50 / 102 ms at worst** |
| Heartbeats, share of a core | 2% | 0.5% | 0.61% at 64 processes; 0.08% in accesses at 1,024 | Met; aim missed |
| Private memory after 10 million appends | 64 MB, flat | | 12 MB, and at most 18 MB after 329 million; the table has 19 MB | Met |
| Round trips, acquire / append | 4 / 7 | 3 / 4 | 1 / 2 | Aim met |
| 32 machines | 100,000/s within 100 ms | 400,000/s at Zipf 0.99 | [35 ms](word-server-0.1.md#32-machines) with 1 server, 27 ms with 4 | Met on machines that keep their cores; aim missed |

## In the simulator

| Measure | fablock | Best published | `tuned` | Limit | Baseline |
| --- | --- | --- | --- | --- | --- |
| Accesses to acquire, idle, 8 peers | 6 | 11 tournament | 6 | 2 | 18 |
| Accesses to acquire, idle, 64 peers | 6 | 11 triangle | 12 | 2 | 130 |
| Accesses to acquire, idle, 1024 peers | 6 | 11 triangle | 20 | 2 | 2,055 |
| Median wait, headline load (µs) | 4.08–4.09 | 6.62–6.64 triangle | 7.23 | 1.2 | 112–113 |
| p99 wait, headline load (µs) | 9.63–9.7 | 30.4–30.6 tournament | 17.7–17.9 | 2.49–2.52 | 450–460 |
| p99.9 wait, headline load (µs) | 23–23.2 | 43.9–44.2 tournament | 26.7–27.2 | 6.91–9.21 | 645–664 |
| p99 wait, Zipf 1.2 (µs) | 11.9–12 | 35.2–35.6 tournament | 21.8–22.3 | 2.94 | 1,749,025–1,757,413 |
| p99 wait, `overlapped` (µs) | 6.66–6.69 | 22–22.3 triangle | 8.45–8.51 | 2.5 | 43.1–43.3 |
| p99 wait, 256 peers, 4 M/s (µs) | 11.2–11.3 | 65–65.3 tournament | 31.1–31.5 | 3.17–3.19 | – |
| p99 wait, 256 peers, 8 M/s (µs) | 18.1–20 | – | 52.6–53.6 | 3.55–3.56 | – |
| Highest rate with p99 ≤ 100 µs (M/s) | 3.6–3.72 | 1.69–1.71 tournament | 2.05 | 5.32–5.38 | – |

![p99 wait against load](p99-by-load.png)
![p99 wait against peers, at 6,250 appends a second each and at most 400,000 in all](p99-by-peers.png)

At the median a request spends 3.8 µs in `lock()`, 0.6 µs writing its row and 1.4 µs in the commit and unlock. At the
p99 it has also queued 4.5 µs behind its own peer's last request, and `lock()` takes 5.4 µs. At 8 peers, which are 4
hosts, `tuned` is one small node and as fast as we are. With fewer, or at 8 to 16 on `overlapped`, it is
[up to 29% ahead](aims.md).

### Other traffic

| Measure | fablock | Best published | `tuned` | Limit | Baseline |
| --- | --- | --- | --- | --- | --- |
| p99 wait, bursts (µs) | 13.8–14.3 | 63.5–64.4 tournament | 31.2–31.8 | – | – |
| p99 wait, faults at peak (µs) | 47,186–50,201 | 48,497–51,642 request | 50,594–53,871 | – | – |
| p99 wait, flash crowd (µs) | 10.3–10.4 | 33.5–33.7 tournament | 20.5–20.8 | – | – |
| p99 wait, host affine (µs) | 4.97 | 15.9 triangle | 17–17.1 | – | – |
| p99 wait, long holds (µs) | 1,978–1,982 | 2,122–2,146 tournament | 2,085–2,089 | – | – |
| p99 wait, mixed sizes (µs) | 12.8–13.3 | 22.1–22.4 triangle | 20–20.4 | – | – |
| p99 wait, moving hot set (µs) | 9.57–9.6 | 30.5–30.8 tournament | 17.9–18 | – | – |
| p99 wait, spanning rows (µs) | 59.9–60.2 | 121 triangle | 132–133 | – | – |
| Accesses to acquire again | 2 | 0 request | 12 | – | – |
| Accesses for its challenger | 8 | 11 triangle | 12 | – | – |

Where holding time or a fault sets the tail, as with long holds and 64 KB rows, no lock can halve it.

Callers that all use deadlines of only a few accesses, or round trips, can keep each other from winning. That does not hold up
a caller that waits, or a reclaim.

### With faults

| Measure | fablock | Best published | `tuned` | Limit | Baseline |
| --- | --- | --- | --- | --- | --- |
| p99 wait, one fault a second (µs) | 9,535–21,627 | – | – | – | – |
| p99.9 wait, one fault a second (µs) | 41,550–46,006 | – | – | – | – |
| Revocation to next grant, median (ms) | 0.052–0.066 | 0.393–2.15 tournament | 0.324–1.41 | – | – |
| Revocation to next grant, worst (ms) | 0.184–0.19 | 3.68–5.48 tournament | 3.25–6.3 | – | – |
| Kill to next grant, host survives, median (ms) | 0.004–0.082 | 0.048–2.19 tournament | 0.019–2.19 | – | – |
| Kill to next grant, host survives, worst (ms) | 0.087–0.147 | 3.7–5.48 tournament | 0.852–4.57 | – | – |
| Kill to next grant, host lost, worst (ms) | 47–51.2 | 50.4–52.7 triangle | 50.7–53 | – | – |

The tail with one fault a second is the 50 ms that it takes to detect a paused peer or a lost host. The faults are aimed
at holders, waiters and repairers, which are mostly on the hottest domains.

## Real processes

64 processes share 32 cores, so most of the tail is the machine's: compare each row with `none`, which takes no lock.
Runs last 3 s, and a wait of tenths of a second or more is a backlog. A busy program is a shell loop. The last column is the most
grants that passed one caller, counted from its call.

| Load | Lock | Held (1,000/s) | `lock()` p50 (µs) | p99 wait (µs) | Passed from the call |
| --- | --- | --- | --- | --- | --- |
| Headline | fablock | 400 | 6.08–6.91 | 47.2–70.9 | 16–28 |
|  | tuned | 400 | 9.89–11.1 | 67.6–91.4 | 23–147 |
|  | tournament | 400 | 15.6–17.3 | 98–139 | 27–111 |
|  | triangle | 400 | 8.99–10.2 | 76.5–108 | 22–416 |
|  | baseline | 46.1–59.8 | 105–107 | 4,311,745–4,479,517 | 74–76 |
|  | none | 400 | 0.481–0.751 | 25.3–40.8 | 0 |
| No charge for accesses | fablock | 400 | 2.13–3.36 | 28.4–51.3 | 11–34 |
|  | tuned | 400 | 3.05–4.37 | 32.1–49.5 | 8–18 |
|  | none | 400 | 0.491–0.701 | 23.4–36.7 | 0 |
| 128 processes | fablock | 400 | 6.14–7.1 | 59.1–96 | 22–30 |
|  | tuned | 400 | 11.6–13.2 | 90.9–208 | 70–248 |
|  | none | 400 | 0.671–0.921 | 39.7–60.9 | 0 |
| 1,500,000/s offered | fablock | 1,118–1,495 | 5.89–6.7 | 1,966–1,050,673 | 63–100 |
|  | tuned | 883–972 | 9.86–10.7 | 1,610,613–2,109,735 | 161–171 |
|  | none | 1,499–1,500 | 0.491–0.581 | 37.8–50.3 | 0 |
| Beside 4 busy programs | fablock | 381–394 | 6.59–6.91 | 283,116–645,923 | 62–64 |
|  | tuned | 370–376 | 10.8–11.2 | 668,991–884,998 | 342–606 |
|  | none | 400 | 0.721–0.823 | 3,523 | 0 |
| Beside 16 busy programs | fablock | 345–352 | 6.4–6.86 | 1,908,408–2,189,427 | 63–68 |
|  | tuned | 343–352 | 10.4–11.1 | 1,522,532–1,774,191 | 569–724 |
|  | none | 399–400 | 0.621–0.771 | 3,826–3,842 | 0 |

At the headline load a peer's heartbeats and watching take 0.446–0.612% of a core.

With no charge, what is left is the shim's own work and real cache misses.

**The headline load needs cores that are the peers' own.** A grant waits for its heir to run, and nobody may pass that
heir. Beside busy programs fablock holds about as much as `tuned`, but neither holds the whole load: the peers that share a core
with one fall behind. The rate falls much further on a virtual machine whose host steals more than a few percent of its time:
at about 8%, a [long run](long-runs-0.1.md) held 261,000 a second. Waiting for heirs also limits the rate on idle cores, where
half of them are behind a fellow peer.

With one fault a second, in runs of 26 s:

| Measure | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| p99 wait, one fault a second (µs) | 31,064 | 19,005 | 34,079 |
| p99.9 wait, one fault a second (µs) | 59,113 | 65,929 | 60,424 |
| Revocation to next grant, median (ms) | 0.301 | 0.382 | 0.379 |
| Revocation to next grant, worst (ms) | 1.04 | 1.41 | 9.03 |
| Kill to next grant, host survives, median (ms) | 0.317 | 0.412 | 0.412 |
| Kill to next grant, host survives, worst (ms) | 0.987 | 1.4 | 1.34 |
| Kill to next grant, host lost, worst (ms) | 48.6 | 3.64 | 50.3 |
| Private memory of a peer (MB) | 12.3 | 10.4 | 11.7 |

A host counts as lost if its other peer is struck too within 10 ms, before the victim is revoked. Each run has only about ten kills that a
host survives. Two runs of `--faults kill --fault-rate 5 --seconds 40` timed 226 such kills and 85 lost hosts. The medians were 0.4 and 50 ms,
but the worst were 13 and 102 ms in one run and 50 and 58 ms in the other. In slow cases that [we traced](exits.md), the heir or
the repairer was off its core, behind the kernel's unmapping of the victim or a sweep.

[interface-costs.md](../docs/interface-costs.md) times an append from C++, C and Python, and [operating.md](../docs/operating.md)
times the command.

## Round trips to a word server

| Measure | fablock | Best published | `tuned` |
| --- | --- | --- | --- |
| Idle acquire | 1 | 4 bakery | 5 |
| Whole append | 2 | 5 bakery | 7 |

These are medians, from 64 real processes on one machine.

## Growth

From the simulator. Acquire, open and create are in accesses. Reclaim runs from the revocation until every domain that
the victim held, 4,096 at most, is free.

| Peers | Domains | Acquire | Open | Create | Join (ms) | Beats (% of a core) | Reclaim (ms) | Table (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 4,096 | 6 | 9 | 49 | 7.05 | 0.0573–0.0577 | 29.8–32.9 | 3.03 |
| 8 | 64 | 6 | 9 | 55 | 7.07 | 0.0765–0.0768 | 0.32–3.6 | 0.086 |
| 8 | 4,096 | 6 | 9 | 55 | 7.07 | 0.0763–0.0771 | 10.6–14.6 | 4.6 |
| 64 | 64 | 6 | 9 | 111 | 7.28–7.3 | 0.0766–0.0768 | 2.66–2.72 | 0.336 |
| 64 | 4,096 | 6 | 9 | 111 | 7.28 | 0.0767–0.0783 | 6.24–9.04 | 19.3 |
| 64 | 65,536 | 6 | 9 | 111 | 7.28–7.3 | 0.0766–0.0861 | 3.98–6 | 308 |
| 256 | 4,096 | 6 | 9 | 303 | 7.97–7.98 | 0.0767–0.0842 | 6.06–6.92 | 69.7 |
| 256 | 65,536 | 6 | 9 | 303 | 7.97 | 0.0767–0.0839 | 4.86–6.34 | 1,114 |
| 1,024 | 4,096 | 6 | 9 | 1,071 | 10.7 | 0.0769–0.077 | 7.5–8.42 | 271 |

Creating a domain writes a line for each seat, and the table has a line for each seat and domain. Nothing else grows.
A peer's private memory grows with the domains that it has open, and is 6 MB with 4,096.

A sweep costs about 14 accesses and one for each peer, for every domain held, shared among the survivors. A lone
survivor sweeps on up to 8 threads. Given the cores, it frees 262,144 domains in 239 ms. The last of 64 peers frees 4,096
in 179 ms, and the last of 256 takes 660 ms (`fablock-growth --peers 256 --victims 255`). A domain that somebody locks is
repaired at once, whatever the sweep has left to do.

### At 10,000 peers

The format stops at 1,024 seats. On paper, with wider fields:

| Part | At 10,000 peers |
|---|---|
| Acquire, hand-over, heartbeat | Unchanged |
| Table | 640 KB a domain: 2.6 GB for 4,096 domains and 42 GB for 65,536 |
| Create | 6 ms |
| Join or death | Every peer reads 20,000 lines, which is 12 ms. That delays its beat by a quarter of the default `dead_after` |
| Repair | 6 ms. About one acquire in 5,000 needs one, so a domain with 43,000 grants a second would stand still 5% of the time, and its p99 wait would be milliseconds |

Repair is what stops the design first. Going further needs a scan of less than every slot, such as a level of slots for
hosts, which would cost every acquire one more write.
