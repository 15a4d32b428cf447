# The first word server's figures

These were measured on version 0.1.0, whose server mapped its file, had no mirrors and served blocking calls only. They are the
baseline for [the rewrite](server-store.md).

## Round trips

An idle acquire takes 1 round trip, and a whole append 2. Meeting a holder with no queue usually costs one more, and
so does an unlock that comes over half a round trip after its lock. The command is `fablock-bench --fabric tcp --peers 8 --rate 1000 --zipf 0 --json`.

## Reclaim

From a victim's completed revocation until all its domains are free, with nobody waiting for them, and until its life is
marked as swept. Round trips take 2 ms. Each cell has the worst victim of each of three rounds, on a 32-core AMD EPYC
virtual machine, with a `dead_after` of 500 ms.

| `build/bin/fablock-reclaim` | Free, ms | Marked, ms |
|---|---|---|
| One victim with 4,096 domains, one survivor, the disk: no flags | 55 to 72 | 56 to 74 |
| `--memory` | 40 to 52 | 42 to 53 |
| `--memory --survivors 63` | 44 to 46 | 67 to 69 |
| `--servers 4 --survivors 15` | 49 to 63 | 58 to 65 |
| `$load --victims 32 --survivors 32` | 77 to 117 | 120 to 132 |
| `$load --victims 62 --survivors 2` | 87 to 122 | 138 to 162 |
| `$load --survivors 15 --stripe-out`, which times the other stripes' domains during an outage of 1 s | 47 to 57 | 1,049 to 1,056 |
| `$load --victims 48 --survivors 16 --gap-ms 20` | **590 to 681**; the median victim 58 to 63 | 599 to 687 |
| The same with `--rejoin` | **996 to 1,136**; the median victim 64 to 82 | 1,002 to 1,144 |

`$load` is `--servers 4 --busy 2048 --rate 5000`: the victims hold half of the domains, and everybody keeps locking the rest.
**The last two rows miss 250 ms.** There, peers are cut off in the middle of repairing an earlier victim's domains, and
those stay locked until the repairer is revoked too, which takes one or two `dead_after`.

On separate machines, under load and with the disk, the [audit](audit.md#reclaim-between-machines) saw a victim's 4,096 domains
free within 188 ms. A sweep reads a line for each peer and domain, which for 64 peers and 4,096 domains is about 19 MB, shared among the
servers. So one server needs a link of at least 1 Gbit/s: at that speed the sweep took [183 to 215 ms](sweep-between-machines.md).

## 32 machines

64 peers of 32 workers ran on 32 virtual machines of 2 cores, and each server on another of 4, all AMD EPYC. The region had
4,096 domains, a secret and `--dead-after-ms 500`. [benchmark.md](../docs/benchmark.md) has the commands. A wait
runs from the intended start until the append is committed. Every run was checked, and none had a violation.

The network's round trip was 2 ms when idle, and each machine's traffic went through a single-threaded tunnel. Processors
differ by up to a factor of 2 between machines. The library was at commit `6eea87b`.

These runs offered 103,000 appends a second for 10 s, with uniform traffic. Each figure is one seed.

| Servers | Mode | Held (1,000/s) | Median wait, ms | p99 wait, ms |
|---|---|---|---|---|
| 4 | `--memory` | 103, 102, 103 | 7.2, 7.2, 7.2 | 27, 27, 27 |
| 2 | `--memory` | 103, 102, 103 | 7.8, 7.9, 8.1 | 29, 29, 31 |
| 1 | `--memory` | 102, 102, 102 | 7.8, 7.6, 8.7 | 30, 27, 35 |
| 4 | Disk | 102 | 10 | 55 |
| 2 | Disk | 102 | 12 | 81 |
| 1 | Disk | 101 | 16 | 131 |

**These figures need machines that keep their cores.** None lost more than about 1% of its time to its host. One slow machine is 3% of
the requests, and one slow server delays them all. On hosts that stole up to half of some machines' time, the same job had
[a p99 of 0.1 to 4 s](word-cpu.md#on-32-machines).

The next table has one run of 1 to 5 s in each cell. "Overload" offers 300,000 a second (uniform) or
50,000 (Zipf), and gives the rate until the last worker had finished. 400,000 a second at Zipf 0.99 is far out of reach: the
hottest domain changes hands at most once in one and a half round trips.

| Servers | Mode | Uniform overload, a second | Zipf 0.99, 2,000 a second: p99 ms | Zipf 0.99 overload, a second |
|---|---|---|---|---|
| 4 | `--memory` | 203,600 | 46 | 21,600 |
| 2 | `--memory` | 195,200 | 44 | 20,300 |
| 1 | `--memory` | 164,700 | 47 | 20,800 |
| 4 | Disk | 149,000 | 71 | 18,000 |
| 2 | Disk | 145,100; 1% timed out | 65 | 17,500 |
| 1 | Disk | 130,600; 9% timed out | 63 | 17,900 |

etcd 3.4.23 ran the same job on the same machines, for 5 s, with three members, its default settings and no TLS. The client
uses etcd's own `concurrency.Mutex`, a lasting session for each worker and a transaction that checks the lock. Its wait
ends when the lock is held, before the append.

| Traffic | Offered, a second | Held | p99 wait, ms |
|---|---|---|---|
| Uniform | 2,000 | 1,950 | 27 |
| Uniform | 6,000 | 3,760 | 4,125 |
| Uniform | 40,000 | 3,770 | 6,693 |
| Zipf 0.99 | 2,000 | 1,000 | 3,980 |

```console
$ apt-get install etcd-server golang-go golang-etcd-server-dev
$ GO111MODULE=off GOPATH=/usr/share/gocode go build -o etcd-bench bench/etcd/main.go
$ ./etcd-bench -endpoints one:2379,two:2379,three:2379 -part 7 -parts 32 -rate 2000 -zipf 0   # on machine 7
```

## Faults on 32 machines

The same machines and commit, four servers with their disks, and 20,000 appends a second at Zipf 0.5. No run had a violation or lost an
acknowledged append. *Links and clocks* are a paused machine; partitions both ways, each way alone, and from one stripe; 1% packet
loss; and clocks stepped by an hour on a peer and a day on a server.

| Faults | Length | Revocations | Appends verified | Life marked as swept, ms: median, worst |
|---|---|---|---|---|
| 9 kills and 8 pauses, one at a time | 60 s | 21 | 1,190,312 | 71, 110 |
| Links and clocks; 64 kills, 61 restarts and 64 pauses, on all machines at once | 60 s | 238 | 1,041,480 | 105, 613 |
| Links and clocks; 5,459 kills, restarts and pauses, which left few peers up | 60 s | 3,964 | 8,294 | 70, 2,179 |
| A peer machine destroyed; power lost on stripe 2 and then on stripe 0; pauses of 2 s on two servers | 50 s | 126 | 967,499 | 372, 2,225 |

The destroyed machine's history went with it, so its rows were checked only for being intact. The 126 revocations
match its 2 peers and the other 62 peers once for each power loss. A life's domains may be free well before it is marked. A waiter's
grant took at most 132 ms from the revocation in the first run, and up to 1.2 s in the second, where the waiters were struck too.
These runs do not judge deadlines. Nor could they tell when a peer died inside a section, so the [audit](../docs/audit.md) checks the dirty notice
between machines.
