# Auditing from the outside

The other checkers were written next to the lock, and share its assumptions. The audit was written from the manual and the
public headers, without reading the implementation or any test, to catch what both had agreed to overlook.

## Judging without a shared clock

**Ownership.** Overlap in time proves nothing, since a revoked holder may still be running. So the evidence is data: owners
stamp a block with their epoch, and the checker replays the writes by epoch. A write that failed may have landed in part, so
its words are doubtful until the next read, and fixed from then on. Each owner stamps only a random run, because stamping
the whole block would hide a late write that fell between its read and its write.

**Fairness.** Counting grants from the start of `lock()` would blame the lock for a thread that was descheduled before it
announced itself. Instead a holder asks `fablock status` who waits, and the count starts at the holder's epoch.

**Columns.** A row is dropped only after it has been read into the record, so the checker has each column's whole history
although the columns are small enough to wrap.

**Speed.** Two system calls around each call keep peers out of the lock's narrow windows. Sprints run unrecorded sections
that check each other, and make about twice as many grants as there are recorded calls on a mapped region.

## What it found

No check of ownership, epochs, visibility, dirty or rows failed on a mapped region, on the direct back end, or on word
servers with their true disks. The findings were at the edges, or about time.

| | Finding | How | Outcome |
|---|---|---|---|
| 1 | A table that had once been refused by an old or empty disk never worked again, even with the true disk back | The first run over TCP: clients could not take their last lock, while new processes could | A refused peer keeps trying |
| 2 | One server on an old copy of its file served any process that came before a witness. It granted epoch 2, clean, after epoch 4 | Asking what the witnesses of finding 1 were for | The server refuses a copy. A file overwritten in place cannot be told, and the manual says so |
| 3 | After a format over a live table, old handles timed out for ever. The manual promised `bad_region` | The `format` drill | Fixed |
| 4 | A thread that waited behind its own peer's guard did not hear of a revocation until its deadline | Narrowing down finding 3 | Fixed; a review of the code had found it too |
| 5 | `lock_all` missed its deadline for as long as a server was paused, because it first gave back what it held | A call 346 ms late under load led to a drill of every waiting call | Fixed; the review had found it too |
| 6 | With two stripes, a copy of the other stripe's file was served, and so was a snapshot if stripe 0 died just after the last client closed. Epoch 2 was granted again | The manual's recipe for a lost disk, as a drill | Both are refused now. A stripe that goes back alone within a second of its clients' crash is still missed, and the manual says so |
| 7 | `fablock append -w` exits with 71, "the operating system refused", when its wait ends with the row's fate unknown | Once, on separate machines; then 4 times in 48 local outages | Documented, and `fablock settle` takes its token. It must not be 75, which invites a second append |
| 8 | The grace that a deadline gives a server is for each answer, so an append to three columns was 498 ms late | A server's disk capped at 100 operations a second | Documented |
| 9 | An eighth of a revoked holder's 4,096 domains were still orphaned after 60 s | The first run with many domains, 2 ms links and short commands coming and going. With 64 domains a sweep once took 1.04 s | Sweepers blocked each other while each asked the control plane once for every domain. Fixed |
| 10 | Behind a loaded durable server 2 ms away, 4,096 such domains are often not all free within 250 ms | Snapshots of a frozen server | Sweepers now keep out of each other's batches. See [below](#sweeps-between-machines) |
| 11 | News of an operator's revocation took `dead_after` / 6 to reach idle peers, so with a long `dead_after` sweeps missed 250 ms | A region with a `dead_after` of an hour and no load | Fixed. The `idle` parts keep trying it |
| 12 | The wire format did not give the causes of a revocation | Writing a client from that page | Documented |
| 13 | The manual said that a request of `fablock revoke` stands after status 75. Held up on its way to one stripe, it never reached stripe 0, and the victim kept its locks | A proxy that cuts the link at that request | The promise was wrong, since a request may reach no server. The manual and the command say to run it again |
| 14 | Dropping a Python guard kept the GIL, so a paused server froze every thread | A drill of "every call releases the GIL" | Fixed |
| 15 | Sweepers repaired hundreds of domains two to four times | `status` showed domains as orphaned whose records had just been read as free | A sweeper now looks again just before its batch. Far fewer are repeated, and [some still are](#reclaim-between-machines) |

## The audit's own mistakes

- A run that ended stuck reported 185 lost rows. Nobody had read the last rows, so columns are now judged only after that.
- With `dead_after` at 2 ms, `find()` seemed to hang for a minute. Two attempts to repeat it failed. The call had raised
  `Revoked`, and the client was waiting for a child that it had stopped.
- A drill expected a table to rejoin after a restore, before the manual said anything. It is shut out on purpose, since its
  handles may name domains that are gone. The drill now expects that, and that opening again works.
- On separate machines reclaim took up to 456 ms. The client took eight domains in turn, and had the first within 100 ms.
  With a thread for each, all eight and the sweep were within 162 ms.
- On the direct back end a command ended by SIGKILL was reported as an undocumented result. Revocation kills there.
- With disks on a busy file system an append took about 30 ms, and few calls met each fault. The disks are now in memory,
  which loses nothing: killing a process does not test `fsync`. Power loss on separate machines does.
- With `dead_after` at 2 ms on a busy machine, a run ended because the reclaim client failed to start ten times. It had been
  revoked while it waited for its holder, and took the documented error of its next lookup for a failure to join.
- Twice a holder never took its domains again after a one-way cut, which looked like a hung `lock()`. A stack trace showed the
  audit's own wire client, waiting on a connection that the server had dropped during the cut. It now sends keep-alive probes.

## Timing a sweep from outside

Promise 4 covers domains that nobody asks for. A lock call cannot show that they are free, since it would reclaim them
itself. Nor does anybody outside see the moment at which a revocation completes, and two machines share no clock. So one
process stops the holder, revokes it and observes, and its clock starts before the stop. Three observers were tried.

| Observer | One look at 4,096 domains | Verdict |
|---|---|---|
| `fablock status` from a peer's machine | Over 100 ms for a table of 64 | Saw the end only by 341 ms, which neither shows nor refutes anything |
| `fablock top --json` beside the server | 20 to 30 ms with 32 seats on loopback, against 85 ms for a new `status` | Gives two bounds. Good on one machine. On a loaded server of 4 cores they were 140 to 330 ms apart, and the looks compete with the sweep |
| Freezing the server with SIGSTOP, and reading a copy of its file | None before the moment | Answers for one instant, to about 2 ms, and costs the sweep nothing. It needs all stripes in one process |

The last two are kept. The first run of `top` found finding 9. On separate machines it then put four sweeps at 75 to 230,
170 to 308, 390 to 721 and 440 to 641 ms. Eight snapshots at 240 ms all showed a finished sweep, and we blamed the
observer. That was too quick, because the sweep had changed between the two runs. With 25 clients in place of 20, on
other machines, only 2 of 4, 3 of 9 and 10 of 16 snapshots showed a finished sweep. That is finding 10. A snapshot leaves the sweep 200 to
230 ms once the command has run, so the near misses refute nothing. One with 1,486 of 4,096 free is no near miss. We did
not separate the share of the load, of the disk and of the time that the host stole.

A fourth observer has since replaced `top` over word servers: a client written from the wire format. It polls stripe 0's list
of revocations, and then 32 of the holder's lock records at a time. That puts both ends of a sweep within a round trip, and
lets the clock start where the promise does. The old clock started at the stop, and so also counted `fablock revoke`: 6 to 9 ms
beside the server, and about 60 ms from a peer's machine. It could not time a cut-off at all. Snapshots after a stop keep it.

## Sweeps between machines

A holder of 4,096 domains, one durable server with two stripes 2 ms away, and snapshots at 240 ms.

| Library | Clients | The server's cores, and time lost to its host | Snapshots with all free | Fewest free | Timed sweeps, ms |
|---|---|---|---|---|---|
| `8e83fbd` | 20 | 4, not recorded | 8 of 8 | 4,096 | |
| `5746c9d` | 25 | 4, 5% | 2 of 4 | 3,075 | 319 to 478, by `top` |
| `a63dde7` | 25 | 8, 22% | 3 of 9 | 1,486 | 347 to 513 and 419 to 584, by `top` |
| `cec69aa` | 25 | 8, 12% | 10 of 16 | 2,373 | Four by `top`, of which two took over 260 |
| `6eea87b` | 25 | 8, 0.02% | 32 of 32 | 4,096 | 32 after a stop: 61 to 245. 36 after a cut-off: one of 254, the rest 75 to 165 |
| `9195bab` | 25 | The same machines, 0.01% | 35 of 35 | 4,096 | 32 after a stop: 68 to 177. 16 after a cut-off: 78 to 188 |

The last two rows' machines lost no time, so they do not separate the library's share of the gain from theirs.

In 7 of those 36 cut-offs the `sweep` check failed for another reason. After every record had been read as free, `status` showed
1 to 315 domains as orphaned. We first suspected the next holder, but it had started seconds later. The epochs settled it: one
repair adds 1, and up to 752 domains had gained 3, 5 or 7. That is finding 15. It needed no cut-off, and showed in 14 of 16
sweeps after a stop. The slowest of those, 245 ms, had the most repeats. By the old clock it and one other took about 300 ms.

After the fix, the most in one sweep was 210, and no `status` showed an orphan again. The `one-repair` check allows none, and
was left failing between machines. Sixteen cut-offs are too few to rule out a miss that came once in 36.

## A review of the checks that were loose

| Check | What it let through | Now |
|---|---|---|
| A command ended by SIGKILL | Any command, on any back end. Clients too | Only on a direct region, never `run` or `cat`, and only beside a fault or a stall |
| `refused`, `unavailable`, `revoked` | Any call at any time, even with no server | Each needs a fault that reaches that host. The first attempt allowed 0.5 s after a wrong disk, and failed: a refused peer tries again only once a second |
| A client that could not join | Any error, `corrupt` included | The error is recorded and judged |
| A failed `fablock append` | Its row might have landed, whatever the status | Only after status 71, and only once `--wait` has run out. The token is settled |
| The reclaim's clock | It started when `fablock revoke` had exited, and later still if the holder had been revoked for silence | It starts before the holder is stopped |
| Two drills of wrong disks | `timeout` or `revoked` for ever passed as a refusal | The peer must come to `refused` |
| A thread behind its own peer's guard | A dirty grant passed for hearing of the revocation | It must get `revoked` |
| Lateness of 300 ms | It had been raised for every back end | Only with servers, which are given up to 250 ms |

One check was too strict, and was loosened. Fairness took N from the look that showed the waiter, and failed with 6 grants
for 5 peers. A host with two more peers had been killed 17 ms into the wait, during that look. The manual counts every peer
that is live at some time during the wait, so now the audit does. At first it counted any client that made a call then, even a
revoked one. Now a client counts only if a list of peers around the wait names it, or a call of its that needs a life succeeded.

## A machine with nothing installed

The README's two commands were run by an ordinary user with `sudo`, in a Debian 12 of 89 packages made by `debootstrap`.
`scripts/demo` worked. `scripts/test` had two faults that a developer's machine hides: clang-tidy needed headers from a
package that `scripts/setup` did not name, and one test needed more than the usual 1,024 descriptors. Under UBSan that
looked like a bad pointer, since the sanitizer could not open the pipe with which it probes memory.

On 2 cores one Python test appended until its column was full. It had revoked a life that was still joining, of which no
call is told. That happened in 33 of 250 rounds, counting those in which the command found no life to revoke. With a
successful call before each revocation, all 960 were told. The test was mended, and the header now states the exception.

## Version 0.1 on separate machines

These runs are of commit `9195bab`, before submits, leases, the present word server and mirrors. Every promise of that version held.
On an idle 8-core VM its slowest reclaim took 28 ms. None of this has been repeated on later code.

The runs had 7 AMD EPYC VMs, 2 ms apart, with a secret. Five of 2 cores each ran five clients with `--rest-ms 40`. One
of 8 cores was a server, and one of 4 was the second server or the holder. None lost over 0.03% of its time to its host.

| Run | Calls | Faults |
|---|---|---|
| Two durable servers, 190 s | 372,909 | 337 kills and pauses of clients; a paused machine and a paused server; partitions both ways, each way and from either stripe; 2% of packets lost, with reordering and duplicates; a server's clock stepped by two hours and a peer's by a day; power loss on each server, on both and on a peer's machine; an old and an empty disk on each stripe; a copy |
| One durable server with two stripes, 64 seats and 4,096 idle domains, 700 s | 412,750 | Holders stopped, revoked and cut off, as below |
| The same with a `dead_after` of an hour, and the `idle` step in place of the load | 544 | Those of the idle peers above |

### Reclaim between machines

`sweep` polls the list of revocations and the holder's lock records through the wire format, which gives both ends of a sweep
to a round trip. `snapshot` looks at no lock before its moment. It runs beside a server that has every stripe, freezes it after
240 ms, and reads a copy of its file. With `--cut-off`, either of them, or `reclaim`, waits for you to cut off a holder on another machine.

**Every measurement was within 250 ms.** Each time is an upper bound, from the revocation. The cuts lasted 2 s, both ways or
either way. For the sweeps and reclaims, each cut took a holder of 4,096 domains and one of 8 together. A guard's write took 2.5 ms at the median.

| The holder | What is measured | Every run |
|---|---|---|
| Of 4,096, stopped and revoked | Snapshots, 240 ms from the stop | 16 of 16 all free |
| | Sweeps, with the holder and the operator beside the server, ms | 68, 75, 94, 97, 98, 104, 105, 112, 114, 121, 122, 126, 127, 132, 138, 142 |
| | Sweeps, with both 2 ms away, ms | 78, 78, 96, 108, 116, 122, 123, 132, 133, 137, 139, 140, 145, 170, 171, 177 |
| Of 4,096, cut off | Snapshots, 240 ms from the revocation | 19 of 19 all free, 4 of them in a further run |
| | Sweeps, ms | 78, 83, 83, 93, 93, 98, 109, 110, 120, 129, 129, 137, 138, 144, 160, 188 |
| Of 8, stopped and revoked | Until another peer has them all, ms | 46, 49, 54, 55, 56, 57, 60, 61 |
| Of 8, stopped | The same, from `dead_after` after the stop | 21, 36, 37, 41, 50, 60, 64, 77 |
| Of 8, cut off | The same, from the revocation | 43, 44, 46, 46, 53, 54, 65, 68, 69, 74, 80, 83, 87, 97, 103, 122 |

Two sweepers can still meet at a domain and both repair it. In 29 of these 48 sweeps, 1 to 210 of the 4,096 were repaired again,
so `check --quiet-machine` fails on `one-repair`. A repeat costs time and two epochs, and `status` shows the domain as
orphaned meanwhile. The two slowest sweeps after a cut-off had the most repeats.

## Submits, offers and mirrors

The extension was written from the manual and the public headers. A submitted row is recorded as an append, so the checks of exactly
once needed no change. The new ones had to work without knowing in which life a call ran.

| To show | First idea | Why not | What is done |
|---|---|---|---|
| Nothing lands after `fablock revoke` | Judge every row begun before the command | A submission rightly lands in the next life, and a thread can lose its core between its record and its call | Read the tails when the command returns. Judge rows from under an older guard, and all rows of a victim that is stopped before and killed after |
| The same, with rows in a mailbox | Stop the victim at any moment | On memory it had none under way: 0 cases in 8 revocations | Stop the holders at the start of a burst, and then the victim: 35 to 92 cases in 4 |
| Offers happen | Submit without rest | The record would grow faster than it can be judged | All clients begin a burst at each multiple of 25 ms. 1 to 11% of rows are offered on memory, and about a third through servers |
| No false `column_full` | Make columns too large to fill | Then the refusal is never tried | Bound the head by truncations that had returned, and the tail by rows that had begun |
| A mirror is cut off | Cut its proxy | Its own connections to the others go through their proxies | Find the owner of each connection that opens with mirror talk. Doing so for every connection stalled the proxies for seconds, which looked like an outage |

Four checks failed on changes that the manual describes, and were replaced.

| Check | Was | Is |
|---|---|---|
| `epochs` | Every later call has a higher epoch | Only submits and plain appends may share one, and only with each other. `holds` checks each row's epoch against the guards' |
| `truncation`, `lock-free-reads` | A row takes its size and 32 bytes | And 8 more if it is for several columns |
| `errors` | Scratch domains were opened with random sizes | Each name has one size, and a drill checks the refusal of a larger one. An `unknown` append may be `truncated` |
| `old-tokens` | `truncated` once the row's place is reused | The right answer |

It found one fault. Once a broken connection no longer ended a life, `fablock append --wait` never returned if its link was cut during
its own commit. The `settle` drill hung on it, and now fails in 20 s instead.

Longer runs on a 32-core VM with a load average of 60 to 110 found no violation.

| Run | Size | Seen |
|---|---|---|
| `--only stream-stripes mirrors failover --seconds 70` | 261,000 calls, 294 faults | Reclaim took up to 332 ms on two proxied servers and 568 ms on proxied mirrors |
| The steps for several machines, on three loopback mirrors with no proxy | 62,000 calls | Reclaim took up to 37 ms, and a sweep of 64 domains 31 ms. So the proxies, which are Python, seem to cause most of the above |
| `--only stream-mapped stream-server stream-stripes --dead-after-ms 2 --threads 6 --rest-ms 2 --seconds 20` | 1.0 million calls, 45,000 offered rows | 98 submissions, all on two stripes, ended `unknown` with `truncated`, as the manual allows |
| `--only failover reconnect --dead-after-ms 300 --seconds 60` | 56 faults of mirrors, 228 of servers and connections | No life ended |

On two cores the audit takes three minutes, and only a handful of rows are offered on memory.

## Datasets, raw domains, growth and backups

| To show | How |
|---|---|
| A peek shows what an owner left | The replay gives the ledger's words after each grant, and the peek names its epoch |
| A transaction is whole | It stamps two ledgers, adds a row and truncates. The next owner of each shows what landed |
| A snapshot pairs the right values | The third column is a function of the other two. Rows are recorded in runs, and dropped only once recorded |
| A backup shows one moment | It is restored and read. Each joint row and transaction must lie on one side of that moment in all its domains |
| A fault inside a short call | In about 170 faults from outside, none fell inside a recorded transaction. Now a client, when signalled, sets a timer that stops it at a random point of its next one. About one such stop in five cuts a transaction short |
| The length of a failover | First the longest submit: up to 2.2 s, but most of that was the hot column's queue behind the proxies. Now a column that nobody shares, with an append, a submit and a lock in each pulse |

| Finding | Outcome |
|---|---|
| An append that was cancelled while its row was on offer said `timeout`, 2 s early | Fixed |
| A mirror whose file was all zeros, from an unsynced copy and a loss of power, exited as on a foreign file | It now fills the file from the others |
| A preferred leader that no peer could reach took the lead back every few seconds, at about 490 ms each time | It now waits until a client has reached it |

Four failures were the audit's own. `fairness` took a peer's next `lock()` for the waiter, when a peek of that peer had been
the one in the queue. `holds` did not expect an owner to append after reading. `spared-domains` read a transaction's `dirty` as its
column's, though it covers the ledgers. `sweep` timed a holder that had been revoked already, under a lease of 4 ms.

With `--dead-after-ms 4 --rest-ms 8 --threads 3 --seconds 25`, ten scenarios made 3.3 million calls under 910 faults, and nothing else failed.

## Mirrors on separate machines

Virtual machines at least 2 ms apart, through tunnels: three of 4 cores with a mirror of each of two stripes, and hosts of 2 cores with
six clients each. `dead_after` was 500 ms. These runs came before the last two fixes above.

| Run | Calls | Faults | Result |
|---|---|---|---|
| Four hosts, no peer struck | 113,747 | 14 of one mirror; then the file of zeros, which stopped the run | Nothing else failed. Rows were not judged |
| The same again | 200,410 | 19 of one mirror, 33 elections. The leader's machine was destroyed last, and no new one could be had | Every check held. 62,761 rows |
| Three hosts, two of them busy; one mirror on 2 cores | 95,193 | 170 of peers and 16 backups. Power lost on all mirrors three times, on one, and on a host. Hosts paused and cut off each way. An old and an empty disk while another mirror was away. 2% loss, with reordering and duplicates | Every check held. 26,070 rows. Reclaim took up to 171 ms, and a sweep of 64 domains 175 ms |

| The leader | Longest pulse in each fault of the first two runs, ms |
|---|---|
| Is restarted, also old or empty, or has a disk of 20 operations a second | Under 150 |
| Loses power | 224, 568, 363, 375 |
| Is cut off from all, both ways or either way | 382, 355, 761, 355, 263, under 150 |
| Is cut off from the other mirrors | 494, 509, 683, 409, 420, 509 |
| Is cut off from the peers | 860, 437, 502 |
| Is paused | 246, 399 |
| Is destroyed | 443 |

On one machine with a load average of 60 to 130, reclaim took 370 ms once on a mapped region, 328 ms once through proxies, and 223 ms
once on a direct one. The cause was not found. 192 further timings on those three, under the same load, were all within 51 ms.

### The final code

Commit `df8a5ce`, on two groups of three servers and four hosts, side by side. A pulse took 54 ms at the median in the first.

| Run | Calls | Faults | Result |
|---|---|---|---|
| No peer struck | 118,722 | 19 of one mirror, with a file of zeros and a destroyed leader; 35 elections | 41,641 rows, none lost. No life ended, and nothing was dirty |
| Two hosts busy | 104,806 | 252 of peers and 20 backups. Eight partitions of a leader, and hosts paused and cut off each way. Power lost on all mirrors twice, and on a host. An old and an empty disk while another mirror was away. 2% loss at the leader | 30,754 rows, none lost. Reclaim took up to 150 ms, and a sweep 213 ms |

`errors` failed in both, 15 and 35 times. Each was a client that began before `prepare` had ended, and was rightly told that its domain
did not exist. `load` now waits for the domains; the runs were not repeated. Every other check held.

| The leader | Longest pulse in each fault, ms |
|---|---|
| Is restarted, also old, empty or zeroed, or has a slow disk | Up to 234 |
| Loses power | 829, 271 |
| Is cut off from all | 792, 833, 658 |
| Is cut off from the other mirrors | 313, 718, 446 |
| Is cut off from the peers: both ways, or only its replies | 617, **1,080** |
| Is paused | 305 |
| Is destroyed | 678 |

## What the judge excused

A model that read the judge found that it passed much that the manual forbids.

| It excused | Now |
|---|---|
| Any `revoked`, unless `--quiet-machine` was given, so always in CI | `lost-lives` asks for a cause wherever the lease is 1 s or more. Two new scenarios strike peers, links and servers under leases of 2 s, and never for that long, so there no survivor's life may end |
| The end of every life, after a server was killed or one of several was paused | A server's or mirror's fault is no cause, unless it comes with a wrong disk |
| A pause of one peer for all of its host, and a cut or stall of any length | Only the client's own stall or cut, or a stall of its proxy, and only from half a lease on |
| In a failover, everything after any client's first long stall | Only that client's calls. A dirty column is still excused by anybody's, since anybody's death can leave one |

`tests/audit/test_excuses.py` holds the judge to each of these, on made-up records. A chore that cannot join is still run again, but its failure is on record and is judged like any other call's.

**Short leases cannot be judged on a busy machine.** A client notes its stalls on a thread of its own, and the heartbeat's thread can be held up while that one runs. At a load average of 70 to 100 on 32 cores, four
scenarios with leases of 100 ms had 46 faults, 35 of them of servers and mirrors. One life ended with no cause on record, as the clients started and before the first fault. That would fail CI now and then, so such lives are only counted.
Reading each thread's waits from `schedstat` was considered. It does not show the time that a hypervisor takes from a running thread, which was about 2% on this machine.

**Added.** Guards that are passed to another thread while the first appends; a leader that is moved, with its file or without, and moved back; restores that are killed; and a file whose pages are
a mixture of the last synced ones and the latest. The two drills passed 40 runs of 40. None of these found a fault in fablock. The passed guards did meet the new rule that an append under a guard
goes ahead of another thread's waiting `submit_all`, so `order` allows that, and only for rows at or behind such a one. A server's loss of power was not added: it would take a preloaded library that undoes
unsynced writes, and the store's and mirrors' searches do that on simulated disks.

The whole audit then passed eight runs of eight, in 158 to 175 s each at a load average of 70 to 100. `failover` and the two new scenarios passed twelve of twelve on two crowded cores.

**Faults of the audit itself.**

- To cut off one mirror, a proxy looked up whose each new connection was, in `/proc/net/tcp`. With 40,000 sockets on the machine, that held the proxy for 240 to 460 ms, which is longer than an election's timeout. So the two
  healthy mirrors kept losing each other, and once a newcomer found no leader for 3 s. The proxy now reads the sender's number from its first report.
- A newcomer gives up after 3 s with no leader, so `failover` judged that time on any machine. At a load average of 160 the two remaining mirrors were once starved for so long. It now tries for 20 s, and
  only a quiet machine must serve its first try.
- The drills ran on an executor's threads. Once `flush` there counted each call as a new thread's, the drill that expects to hear of a loss once failed every time. Each drill was given a thread of its own, but the drill had been right: that was a regression, since fixed. It now runs on both kinds of thread.
- `fairness` left out of N the commands that came and went during a wait. Once a waiter was passed 8 times among 7 peers that `status` had listed, while a `settle` had a seat too. Commands now count.
- A drill cut a holder off from one stripe for 3 s, under a lease of 2 s, and expected it to live. Since a peer that has [lost a stripe](../docs/membership.md#a-lost-stripe) is revoked after its lease and a second, that
  was a race. Three drills replace it: a cut within the lease and an outage beyond it end no life, and a cut beyond it gives the next owner both domains, dirty.
- The file in which a restore saves rows was taken for a client's record.
