# Crowds: no healthy peer is revoked, and no storm feeds itself

## The problem

A review found four ways in which load alone did what a fault does. We ran three of its programs again before any change, on a 32-core machine with a load average of 20 to 180 from other work. So all figures here are rough, and most are of one run.

| Scene | Before | After |
|---|---|---|
| A worker appends, and frees 2 GiB | Revoked in 4 of 4 tries | 0 of 4 |
| 64 workers start on `direct`, on 8 cores | 5, 5 and 7 killed | 0, 0 and 0. At a load average of 124 it was 0, 2 and 0 |
| 200 workers start against three mirrors with TLS, all on 4 cores, and append to one column | 1 done in 16 s | All done in 13 s |
| The leader restarts under 254 peers, on 6 cores | No row within 15 s, by the review | A row took 57, 30 and 62 ms, half a second after each kill |

## Why beats were late

We had the revoker print the state and wait channel of each of its victim's threads. The beating thread was either in `mmap` or `shmdt`, behind the program's `madvise`, or runnable with no core. The review had named only the thread for the counts.
But each joiner also makes a neighbour change its exit watch, which ends one thread, starts another and attaches a segment. And a closing peer joined its sweepers with no beats.

| Option | Verdict |
|---|---|
| An assistant thread starts and ends the others, and offers the life to callers | Chosen. It costs one idle thread for each peer |
| Start every thread before the first beat | Exit watches change all through a life |
| Ask the kernel whether a neighbour's beating thread waits for a core | Chosen too, since a process can do nothing about that itself. It is asked only when the next look could end the lease, and buys at most 350 ms. A paused or dead peer's reclaim is no slower |
| Spare any process that has a running thread | It is simpler, but would spare a busy program that is cut off |
| Longer leases | Every reclaim would pay |

The two changes were measured only together.

## Why retries fed themselves

Backing off and failing over quickly conflict only for a client that polls. So a mirror that comes to lead now sends `working` on the connections that it had redirected, and the client asks at once. Old clients ignore that message, and with an old mirror a new client
still asks every 50 ms. We rejected holding the attach until there is a leader, since followers tell that clients cannot reach the leader by their coming back. We also rejected letting only one link of a peer dial at all: the others would make their
connections after the election and not during it.

Our first guess was that handshakes took the cores. They were 2 to 6% of the samples in the mirrors. These are the steps on the 200 workers, each on top of the last.

| Change | Done after about 9 s |
|---|---|
| Clients back off, and an open waits for its timeout | 8 and 12. All had joined within 3 s. In one of those runs the mirrors then lost their leader, and did not find another |
| The new leader's call, and a thread for the mirrors' own connections | 7, with three elections, beside a build |
| Waiting links wake less often, and the seats are read less often over a network | 12, with no election |
| Waiters far from the cursor nap 4 ms for each seat | 52 |
| They nap a round trip for each seat | All 200 in 13 s |

- **Waiting was dear.** With every server dead, 191 workers still took 2% of a core each. Each waiting link woke every 10 ms to time the silence, and formatted its complaint anew. After 250 ms it now wakes every 50 ms, and after a second every 100. The table was measured with an eighth of the time waited, up to 80 ms. That saw a silence of one second too late, and a test of the catalogue caught it.
- **The rest was a convoy.** The lock moved 8 times a second, and half of the waiters that we sampled were in a request. A waiter that could not estimate its place looked at once. Raising the limit on an estimated nap did nothing, and was taken out.

Joiners that had collided for the last seats tried again in step. In the simulator, 256 of them filled a table in 629 to 1,044 ms, by what the seed drew. With jitter in that pause they took 218 ms, on one seed.

Three more changes were made by reasoning, and their gain was not measured. A server has as many threads for handshakes as for sockets. It pauses accepting in place of dropping a caller that is under 250 ms old. And its default limit is 8,192 connections, since 1,024 peers need over 4,096.

## What is left

- A beat still allocates small vectors, and shares short mutexes with callers in the roster and the word client. It starts a thread itself to end a job, to run a fence command or to visit a core. A life also builds its tables between its first two beats.
  A watcher on the same host excuses a wait in the kernel for 350 ms, and one elsewhere does not.
- The 254 peers came back in two runs, of which the last had the final code: 19, 45 and 69 ms. Of three runs beside builds or other tests, at load averages of 70 to 185, two did not end within the 70 s that we gave them, and in one a row took 13 s with no fault at all.
- Runs with 1,024 real peers, and with 256 peers and 65,536 columns, came later. They are in [stewards-on-machines.md](stewards-on-machines.md).
- No test guards the naps of far waiters, the slower reading of the seats, or those three changes to the server.
- A dead address now takes an open 30 s to report, where it took 3.
