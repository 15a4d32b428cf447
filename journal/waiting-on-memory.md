# Waiting on memory, beside busy programs and in crowds

## The problem

Query workers are busy programs, and they share their cores with the peers. Release 0.5.0 (bdf3a155) collapsed in three ways.

| Load | 0.5.0 |
|---|---|
| (a) `lock` beside 32 busy programs, of 400,000 a second | 185,000 to 265,000, with a p99 of 2 to 3.5 s |
| (b) 200 peers, one column, 8 cores, 10,000 rows a second | 2,000, with a p99 of 7 s, and 6 to 11 healthy peers revoked |
| (c) 256 peers, 16,384 columns, 400,000 rows a second | 102,000, with a p99 of 5 s |

Rates below are thousands a second, with the p99 in ms in brackets. *Large* figures are from a 32-core virtual machine that ran nothing else, and *small* ones from 6 cores. Runs took 1 to 3 s, and a lone figure is one run.
[convoys.md](convoys.md) and [short-queues.md](short-queues.md) have the earlier work. The lock's protocol is unchanged.

## Where the time went

A prototype put a clock on each lock.

| For `lock`, an append and an unlock, large | Idle | Beside busy programs | With the prototype's changes |
|---|---|---|---|
| Acquiring, µs | 14 | 38 | 9 |
| Holding | 11.8 | 10.2 | 7.2 |
| Off the core, after the release | 16 | **194** | 40 |
| The hottest lock: its holder is off its core | 0.2% | 1.2% | 0.1% |
| Its heir is off its core | 16% | 14% | 1.5% |
| It is free | 41% | **63%** | 69% |

By calculation, a call's 11 accesses cost 6.6 µs, and a hot hand-over's 7 cost 4.2, which allows 2.2 M/s. The hold and hand-over as they are allow 1.05 M/s. With no lock at all, the p99 beside busy programs is 6.4 ms.

We had always blamed late heirs for (a). But the lock stood free while peers were seconds behind. Linux 7.3 charges `sched_yield` as the rest of a 2.8 ms slice, and the library yielded after each millisecond. By calculation that leaves a peer 12% of its core, which is just what it needs. Late heirs only tipped it over.

In (b), holds took 90% of the lock's time, and tens of milliseconds each. We infer that the holder waited for its core among 40 pollers. In (b) and (c) no steward came, because a starving column makes no commit that could be late.

## Each change by itself, in the prototype

*Alone* is a small, overloaded load: `--api lock --peers 15 --domains 40 --busy 7 --rate 220000 --steal 1`. The other columns are (a).

| Change | Alone | Added in turn | All but this |
|---|---|---|---|
| None | 61-89 | 167-180 (2,055-2,324) | |
| [Watching the path](watching-the-path.md), which was not kept | 74-101 | 207-330 (583-1,644) | 396-397 (19-50) |
| *Stepping aside*: on a crowded core, a `SCHED_BATCH` sleep replaces each yield | 113-126 | 318-366 (351-700) | 355-396 (41-272) |
| A napping waiter has a slice of 100 µs | 87-102 | 396 (10-75) | 382-398 (14-39) |
| The *jam word* names a stalled lock, whose users then wait after their unlocks | 77-97 | | 397 (25) |
| Waiters far from the cursor sleep | 74-87 | | |
| All, and stewards come once others have passed a row for 100 ms | 136-180 | 398 (15-29) | |

| Other loads | Before | One change | All |
|---|---|---|---|
| `lock`, 5% stolen | 320 (996) | Without the jam word: 379-389 (116-184) | 394-399 (18-33) |
| The same beside busy programs | 134 (2,861) | Without the jam word: 301 (778) | 397 (95) |
| (b), small | 1.5-8.2 (1,430-9,529) | Far sleepers: 7.2-7.6 (1,141-1,518). Stewards: 10 (160-167) | 10 (89-142) |
| They lock instead, and a holder pauses for 30 ms | 7.0-7.9 (893-1,317), 19-30 revoked | Far sleepers: 10 (56-69) | 10 (73-92), none revoked |
| (c) | 102 (4,983) | | 398 (5.6), and 398 (5.8) with 65,536 columns |

## What failed in the prototype

- **Always using stewards above 8 waiting columns** cures (c) too. But it fires on the idle headline load, whose median goes from 0.03 to 0.68 ms. An age of 20 ms does the same, and 50 ms fires at 1 M/s.
- **Dropping the back-off** is best beside busy programs, at 590 in overload. It collapses under steal, to 267-289, and among 200 peers.
- **Shorter naps, a permanent short slice, and turns of 2 ms** were no better, and often worse.
- **A real-time priority for waiters** held 398 (22), but needs a privilege.

## What differs from the prototype, and why

| The prototype | Its fault | As built |
|---|---|---|
| The short slice lasted from the first nap until after the unlock | The caller's code ran on it, and so would any thread that it started. A guard that moved to another thread never put it back | It lasts for one sleep |
| The old slice was written back | The kernel then took it for the program's own choice | The kernel's choice is tried first, and remembered |
| Every crowded thread stepped aside | A lone peer beside a busy program lost 14% | Only one whose peer has met a rival in the last second. Where the policy cannot be changed, it yields as before |
| A far waiter slept for its whole distance, and took its name out of the bell | The seats ahead may be idle. By calculation, a lone waiter among 256 peers would sleep for 10 ms beside a free lock | It sleeps for at most an eighth of its wait so far, and 0.2 ms for each grant that it has seen. It leaves the bell alone |
| Every unlock read the jam word | 0.8 µs for each | Only among more than 8 peers, after a rival, and for a thread that locks in quick succession |
| One use of a domain in the last 32 holds made a thread stay away | With some holds of 4 ms, the usual unlock took 0.23 ms. Among 200 peers the p99 doubled | It takes two, each within 1 ms of the lock before, and 0.25 ms more for each grant that it waited for. A caller that only tries never stays |

Two tests that we had not written found faults in the jam word, and both stand unchanged.

- `LeavingTheQueue.AppendAmongShortHoldsIsPassedMoreThanNTimes` saw 57 grants during one append, where it allows 18. Holds of 500 µs kept the queue full for ever, and the appender stayed away for 20 ms after each commit. Our first rule had left a thread's wait out of the time between its locks. Now a wait for long holds counts, and a stay that runs out makes the thread forget its habits.
- `ShortcutOut.AfterContentionTheDomainIsSoonAsCheapAsEver` saw a third access in an unlock among three peers. So few peers cannot form a convoy, so they now neither write the word nor read it.

The word is `catalogue(63)`, which no format has used. Any value is sound, so the fingerprint did not change.

The simulator's `busy_slice` puts a busy program beside each of a program's threads. A yield then costs a slice, and half of all sleeps end late unless the slice is short. There a peer gets 25% of its core by yields, and over 40% by stepping aside. That is a model of what we measured, and no evidence of its own.

## The first timing

These are three runs each on the large machine, in turn with 0.5.0. The build had an eighth of the wait as a far waiter's longest sleep, and counted every wait against a thread's habits.

| Load | 0.5.0 | That build | With one thing changed |
|---|---|---|---|
| `lock` beside 32 busy programs | 189-222 (1,388-1,900) | **395-396 (18-29)** | No short slice: 330-397 (46-495). No jam word: 396-397 (15-204). No yield after a nap: 397-398 (14-34) |
| `append`; `submit`, the same | | 397 (10-14); a p99 of 8.3-9.5 | |
| `lock`, idle | 401 (1.2-4.6) | 400 (0.78-23) | |
| `lock`, 5% stolen | 288-320 (1,078-1,212) | **311-340 (786-887): not cured** | No jam word: 306-333 (881-1,216) |
| The same beside busy programs | | 260-302 (514-935) | |
| (b) | | 10 (96-161) | |
| They lock, and a holder pauses | 7.3-9.0 (279-984), up to 11 revoked | 7.8-9.9 (124-529), none revoked | Sleeps of half the wait: 9.9 (39-86) |
| *The prototype's costs* | | | |
| A lone peer beside a busy program | 33.9-39.3 | 34.4-38.8 | It steps aside: 32.7-39.1. It gives way only once in 40 ms: 36.3-38.6 |
| 10 peers on 6 cores, where one hold in 1,000 takes 4 ms: p99 | 3.7-4.0 | 3.9-4.1 | One use makes a habit: 4.0-4.7 |
| 200 peers on 5 cores submit 80,000 a second to 8,192 columns | 22.1-23.9 (4,119-4,731), with a median of 27-53 ms | **19.3-22.0 (5,050-5,721), with a median of 1.5 s** | |

Three changes followed.

- The yield after a nap gained nothing, and is gone.
- Far waiters sleep longer once many grants have shown a crowd.
- Under steal the jam word did nothing. By reading, that was our own mending: a convoy's members wait for over 1 ms, so they lost their habit just when it was needed. A wait behind many grants now counts as quick.

The simulator could not stand in for that timing. With pauses for steal it held 400 with holds of 6 µs, and with 10 µs it held 308 to 340 under every setting, since the hot lock was then full.

## Restarted workers

`scripts/demo` committed 341,000 of its 400,000 rows a second. We suspected the joining, or the opening of 4,096 columns. It was the benchmark itself. A restarted peer faults its pages in before it takes up its load, and it yielded after each of over 4,096 steps, at a slice each.
It now steps aside once in 0.5 ms. This is one run each, of 8 s with four restarts: 8 peers beside 4 busy programs, on 4 cores of a crowded machine.

| | Joining | Opening the columns | Faulting pages in | Rate, of 20 |
|---|---|---|---|---|
| A yield at each step | 14 ms | 133 ms | **5.7 s, and not all had finished** | 14.9 |
| Stepping aside | 12 ms | 130 ms | 24 ms | 19.8 |

So the demo's gain is none of the library's, and its rate cannot be compared with that of 0.5.0.

## What is left

- **Steal is not cured.** With the last two changes, `lock --steal 5` made 263, 254 and 357 thousand a second, and the release 233, 267 and 354 in turn with it. Only the last pair had a quiet host. The prototype also had the watch on the path, which took two system calls out of each hold, and may be what it needed.
- **Forty peers to a core** commit a tenth less than before, and their median is far worse. Both versions are far behind that load. We suspect the stewards, which now come sooner and cost every sender its polls. The load is `--api submit --peers 200 --domains 8192 --rate 80000` on 5 cores.
- **256 writers of one dataset** on four cores still commit a third of their 32,000 rows a second, and 128 commit all. That was one run of `fablock-dataset-rate --domains 1` each, built with `-O1`, on a crowded machine. It has no expected failure, since the simulator gives every thread a core.
- A peer's demand for stewards lapses a second after its column last starved. So a light load on a crowded column starves again and again, which the simulator confirms. That would explain a p99 of over 100 ms in (b).
- Under a filter of system calls, or before Linux 6.12, some of these changes do nothing. That is tested, but its speed was not measured.

## Tests that changed

| Test | Change |
|---|---|
| `StewardsOnMemory.DoNotComeForAHotColumnAmongColdOnes` | It was an expected failure, and is now `ComeForAHotColumnAmongColdOnes`, with the same limit of 100 ms. It no longer asks for stewards itself, and checks that each row was committed. Its phases are 0.6 and 0.4 s in place of 1 s each, because the column now fills up sooner than that. The independent reader saw that this ended just before the demand lapses. So the column now has room, and three further seconds are judged. They are late, so that part is an expected failure again |
| `LongQueue.CrowdOfWaitersStallsColumn` | It was an expected failure, and is now `WaitersFarFromTheFrontLookSeldom`, with the same limit |

## The final code beside the release

Commits bdf3a155 and 2be14823 ran in turn, three times, on 32 EPYC cores that ran nothing else. A run on memory took 2 s after a warm-up of 1. Times are p99s in ms, and a rate means that the load was not held. No run had a violation, a timeout or a revocation.

| Load | Release | Now |
|---|---|---|
| Seconds that the host withheld | 4, 14, 2 | 4, 27, 1 |
| 256 peers and 65,536 columns, 400,000/s | **261,000, 271,000, 268,000/s** | 6.4, 7.0, 6.3 |
| `lock` | 7.6, 3.9, 14 | 2.4, **284,000/s**, 1.0 |
| `append` | 9.3, 6.8, 1.6 | 0.60, **388,000/s**, 3.9 |
| `lock --steal 1` | 7.1, **361,000/s**, 11 | **131**, **348,000/s**, 19 |
| `append --steal 1` | 5.4, **390,000/s**, 6.8 | **373,000/s**, **329,000/s**, 12 |
| `submit` | 0.26, 0.32, 0.27 | 0.33, **0.56**, 0.43 |
| `lock` in the simulator: the wait's p99, µs | 11.3, 11.5, 11.4 | 12.2, 12.1, 12.2 |

So the large load is cured at this rate. But **with a little steal, `lock` and `append` were worse than the release in all six pairs,** and idle `submit` was worse in all three, twice above its floor of 0.4. Neither is traced. The jam word and the far sleepers are the first suspects for steal, since both make a peer wait on purpose.
