# Making the word server fast on separate machines

The target: 100,000 acquires a second with a p99 wait under 100 ms, from 64 peers of 32 workers on 32 machines,
over round trips of 2 ms. Each worker serves its own stream of 49 requests a second, so an append that takes
10 ms keeps it half busy and one that takes 20 ms saturates it. Everything below is about that time.

The machines were virtual, and their network ran through a single-threaded tunnel on each. Equal runs differed
by a factor of two or more in p99, so small differences here mean little. Unless it says otherwise, each figure
is one run of 4 to 8 s with 4 servers, `--memory` and uniform traffic.

## One queue for a life, not a run for each thread

The first plan gave each thread its own run. We dropped it before writing it: a guard may move to another thread
with writes unsent, and 32 workers would send 32 packets. Instead all of a life's threads add to one ordered queue
for each stripe, and a store joins it at once. Flush and fence then have nothing to do within a stripe, and
threads share packets for free. The price is that a read can wait behind another thread's commit.

## Three round trips instead of four

An append was: claim and look; shut the door and check the claim; write the row and read the bell; write the
record. The third trip only fetches the bell, so the batch that decides entry now fetches it too. The read is
still after the entry and one round trip before the record lands, exactly as stale as before. On two machines at
the target's load for each worker, the p99 went from 92 to 35 ms.

We also read ahead in a waiter's looks, which made a release after a hand-over one trip instead of two. That was
wrong, and the simulator's search found it as a waiter passed more than N times. Another thread of the same life
can fetch the record again, so the record that lets a waiter in may be newer than the slot that came with its
look. The release then skipped a waiter. Only the splitter reads ahead now. The other figures on this page, up to
the pause for woken threads, were taken before that fix.

## The wrong guess: the server would be the limit

On 32 machines the first run saturated near 80,000 a second with a p99 of 1.8 s. The server process used 0.6 of a
core. The tunnel beside it used 0.7 to 0.9, and the time to open a TCP connection rose from 2 to 5 ms under load.
Packets set the round trip, and the round trip sets everything else, collisions included.

| When a link sends | Claim | Median append | p99 wait |
|---|---|---|---|
| Up to 8 times a round trip | After a look | 14.3 ms | 923 ms |
| 3 times | After a look | 16.0 | 1,451 |
| 1.5 times | After a look | 15.3 | 895 |
| 8 times | Blind | 11.6 | 872 |
| 2 times | Blind | 11.2 | 351 |
| When an answer comes, and once more in between | Blind | 9.7 | 229 |
| When an answer comes | After a look | 8.9 | 126 |
| When an answer comes | Blind | 7.2 | 80 |

Pacing by the clock trades packets for delay on every trip. Sending when an answer comes does not: the threads
that the answer woke queue their next step and leave together, so only an append's first trip waits. That needs
a short pause for them to wake. At 8 us a thread the pause was too short (p99 136 ms, against 105 at 20 us), and
any fixed figure is wrong on a busy machine. The link now counts the threads that are still asleep, and leaves
60 us after the last has woken. In two alternating pairs that gave 136 and 83 ms against 436 and 114.

Heartbeats were 20,000 packets a second for stripe 0, because the interval stayed at 3 ms however long
`dead_after` was. Over a network it now goes up to 12.5 ms.

## The look before the claim

On local memory a contender looks at the claim first if the domain is busy. Over a network that rule called
nearly every domain busy, and the look cost a fourth trip. It also prevented little, since it is a round trip old
when it is acted on: 4,013 repairs with it and 4,136 without. Always claiming blind was bad for hot domains (Zipf
0.99: p99 77 ms against 24), so the look stays for a domain that others take more than once in four round trips.
That threshold gave 139 ms once and about 31 ms in three later runs.

## Collisions that nobody wins

About 1% of appends meet a splitter that nobody won, and those are the tail of the lock's time. Two attempts:

- Letting every claimer ask early, and not just the last, saved a trip on paper. In practice they all repaired
  at once: 3,955 gave way and 3,093 waited one out, against fewer than ten before. Reverted.
- Reading every slot in one batch, instead of following door and claim to the right one, saves three trips. The
  p99 of an append was 88 and 59 ms with it, and 74 and 76 without, which is within the noise. We kept it for the
  trips, not for a measured gain.

## Where the first attempt ended

The target is missed. Two short runs met it, at 80 and 83 ms, and the five runs of 8 s with the final code gave
155 ms to 3.3 s. Where we looked into a bad run, one or two machines were slow, with CPU time stolen by their
hosts, and their workers' queues ran away. We replaced one such server before the final table. 80,000 a second
stayed under 100 ms twice. The median append takes over 7 ms under load, which leaves
a worker little room for a slow spell. The next step would be a two-trip entry, and that changes the protocol.

## A second attempt, on larger machines

We suspected starved machines and the lock's timers. The peers got 4 cores each and up to 8 servers. Every run below
offered 102,000 a second for 8 s, and every one passed the merge's check.

Cores were not the limit. A peer's machine was about a third busy and a server's about half, and the server process
used a third of a core. But the hosts stole 15 to 48% of the time of several machines in every run, and which ones
changed within a minute or two. Every worker uses every stripe, so one robbed server slows them all.

| Machines | Servers | Waiter's timing | Mean round trip, ms | Median append, ms | Its p99 | p99 wait, ms |
|---|---|---|---|---|---|---|
| As they came, with our script polling stripe 0's machine | 8 | Old | About 2 | 11.7 | 146 | 2,449 |
| As they came | 8 | Old | 2.7 | 14.1 | 134 | 4,933 |
| With an idle-priority spinner on each core | 8 | Old | 4.6 | 14.8 | 185 | 4,698 |
| Picked by hand from earlier runs | 4 | Old | 2.8, 2.9, 5.1 | 12.0, 11.8, 20.4 | 93, 222, 280 | 1,808, 4,949, 5,855 |
| The same | 4 | New | 4.8 | 20.4 | 277 | 5,855 |
| The quietest of 56 in a probe just before | 4 | Old | 2.6 | 11.1 | 90 | 543 |
| The same | 4 | New | 2.5 | 11.0 | 69 | 396 |
| The same | 8 | Old | 2.5, 2.4 | 10.4, 9.6 | 77, 69 | 545, 222 |
| The same | 8 | New | 2.4, 2.5, 2.4, 2.5 | 10.2, 10.4, 9.6, 10.3 | 63, 67, 61, 76 | 239, 300, 260, 308 |

The spinners were meant to spare the wake-up of an idle virtual core, and made the round trip worse. Picking by hand
failed because the quiet machines of one run were the robbed ones of the next.

The new timing is two changes, both only over a network. A waiter no longer yields or sleeps between looks for its
first 32 round trips, since a pause can make it miss its link's next batch. And the last claimer of a collision asks
after 2 round trips, not 4. The append's own p99 is a little lower with them. The p99 wait is within the noise, and the
best run had the old timing. We left the general patience of 30 round trips alone and did not measure another: the
last claimer's early question is what starts a repair after a collision.

So the target is still missed, and these runs were no better than the first attempt's best. An append costs a little
over four of TCP's round trips: three of its own, about half of one waiting for a batch, and the threads' wake-ups.
Its median of 10 ms is half of the 20 ms between a worker's requests, and those that meet another peer take longer.
In the runs on quiet machines, a machine with round trips of 2.0 ms or less mostly had a p99 wait of 80 to 160 ms, and
one near 2.8 ms had several hundred. So a steady 2 ms would be near the target, but probably not inside it. That
needs fewer trips, and not other timers.

[dash.md](dash.md) takes that step, and also has the hot domain's limit.
