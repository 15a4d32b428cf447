# Mirrored servers

## The problem

With one of four servers destroyed, no process could open the region again. A server that came back with an older copy of
its file served it: acknowledged rows vanished and an epoch was granted twice. Whatever a server knows of its own past is on
the disk that went back, so any cure must put each write on a second machine before acknowledging it.

| Option | Verdict |
|---|---|
| A witness that keeps only each stripe's position | Detects the loss, and still loses the data |
| Clients write each word to a majority (ABD registers) | A contended read must write back, and each fence is a round trip: the lock's 3 become 8 or more |
| Clients send each run to two servers | Two peers' writes to the claim could land in different orders, and a failover would change who won |
| Mirror the log, with Raft | Chosen. The group commit already makes one numbered sequence |

cowsql's Raft has a core with no I/O, so the real code runs under a seeded search. Debian 12's 0.15 predates the fix for
committing entries of old terms; 0.22.1 comes from the backports and is linked statically. NuRaft and braft are not packaged.

## What the library is left to do

A prototype used all of it, and needed eight rules around it. Half of them worked around its replication: it limits entries
in flight and not bytes, resends its whole window when it probes, answers only once the disk has, and has no call to lower
a follower's match index, so a follower with an old disk cost the leader its term.

The product therefore keeps the library for elections, log matching and the commit rule, and has its own `Feed` for what
to send. A stale match index in the library is harmless: it is the same as a disk that is lost just after a commit, which
the floor covers. An old or empty follower now costs no election. The library's clock is a counter, which jumps when the
mirror wants to campaign. That let a closed connection start an election at once, and gave the candidates a fixed order.

Clipping an append to the follower's own snapshot was kept at first. Removing it broke nothing in 300 seeds, since the
leader goes on from the follower's hint, so it went.

## Old disks

`startup.hpp` has the four rules. Refusing to vote until the data has arrived looks simpler, and deadlocks when two restart
together. The price of the rules is that a restart waits for both others.

Changes of membership were not needed. A replacement takes over a number, which leaves one danger: the old process may be
alive, and two processes with one number could each make a majority. So starts are ranked, and both others write a start
down before it takes part (`incarnations.hpp`). Since a connection lasts no longer than a start, that also gives reports and votes
their freshness, with no nonce in each message.

Two lost logs are outside the promise, but unlike two old disks they can be seen. The third mirror may lack an acknowledged
write, so it does not campaign, and a restore is needed. A lost disk may turn up after that, with a higher term than the
backup had, so a restore begins a new era of terms.

## Copying a stripe

| Option | Verdict |
|---|---|
| Freeze a snapshot, copy on write | Memory or disk grows with the writes during the copy |
| Copy as it changes, and then replay the log from the start of the copy | The leader must keep the log for the whole copy, which is hours for 2 TB |
| Send entries and pages in one ordered stream | Chosen. A page is sent as it is after the last entry sent, and stays current. Nothing is kept |

On loopback with TLS, on a crowded 32-core VM with one shared disk, 2,070 MiB stored in a sparse 2 TB stripe took 7 s. The
leader's peak memory was 312 MiB, against 307 without a copy, and the receiver's 506 MiB. Appends waited up to 1.0 s
meanwhile, and up to 0.4 s in a run with no copy, so that machine cannot say what a copy costs them. Sending only what changed since a lagging
mirror's last entry would need a version for each page, and was not built.

## What the search found

Each was a fault of the first version, and none broke linearizability.

| Fault | Cure |
|---|---|
| A restarted mirror that merely lagged called itself lost while it was copied. With one real loss, the stripe demanded a restore | A log that is given up for a copy is spare: the leader has trimmed an entry that it lacks, so both others have all that it ever acknowledged |
| A report that was 100 ms old made a mirror refuse clients for good | Refuse only after 400 ms of fresh reports |
| A stripe's first leader wiped both others at once, and then lost its own disk | It fills them in turn |
| A leader that had moved sent an append before its first report, and the other end hung up, for ever | A report is the first message each way |
| Two candidates fell into step, since granting a trial vote shortened the voter's own wait: 366 terms in 20 s | It only lengthens it, and each mirror's wait differs |
| A hand-over began with a trial vote, which the old leader's next read confirmation ended. On a busy stripe it failed each time | An invited mirror skips the trial |
| A leader with a full disk refused a write in the 10 ms before it handed over | It takes no entry while a fit follower is in reach |
| One seed in 3,300 left a copy unfinished for ever: the store's log became idle with no event to say so | Whether it is idle no longer depends on when it was last pumped |

With those cured, seeds 100,001 to 104,200 found no violation. They had 8.2 million writes, 146,000 kills and power cuts,
23,000 old disks, 9,100 empty ones, 4,000 damaged ones and 1,600 replacements of a running mirror.

Random faults do not notice the removal of "adopt the term", "spend the vote" or "hear only the newest start" in 300 seeds.
Reports spread terms so fast that the orders which need them are very narrow. Scripted tests and the model do. Nor do they notice the
loss of the floor for campaigns, which a scripted test does. They missed unconfirmed reads until a woken mirror read its sockets in
any order and one reader stayed with the old leader; then seed 125 found it.

That search has clients of its own. The swarm has the real library, and later got the same disk faults, failed writes, and a judge of linearizability that
listens at the clients' sockets. It found two more:

| Fault | Cure |
|---|---|
| A leader whose disk filled up at once, with no warning from the free space, refused writes and so ended lives | It refuses only if no other mirror has room |
| Reads pass the log. So while a disk stalled, a joiner that only read saw every heartbeat stop, and revoked them all (1 seed in 2,000) | An urgent read waits for the urgent writes that came before it, and a joiner's are urgent |

Then `swarm --mix servers --seed 152 --runs 1500 --calls 500` found no violation in 699,000 grants and 4,600 faults of servers, with 723 old, empty or damaged disks.

## The model

`spec/mirror.pml`, on one core of the same VM. None of these found a violation.

| Bounds | Million states |
|---|---:|
| `TERMS=2 ENTRIES=2 RESTARTS=1` | 2.7 |
| `TERMS=2 ENTRIES=1 RESTARTS=2` | 2.2 |
| `TERMS=2 ENTRIES=2 RESTARTS=1 OLD_COPIES` | 28 |
| `TERMS=2 ENTRIES=2 RESTARTS=2` | 82 |

Six removals fail with one restart, and are in the test suite. `WHOLE_ON_DISK` and `WHOLE_BY_A_LEADER` survive two restarts.
They fail with `TERMS=2 ENTRIES=2 RESTARTS=3 NARROW`, after 26 and 27 million states. The model leaves out replaced
processes, copies and reads.

## Failover

The longest wait of 400 appends a second from 8 peers, on loopback with three mirrors on disk, on 8 cores of the same VM. One
run each.

| The leader gets | Longest wait |
|---|---:|
| SIGSTOP | 195 ms |
| SIGKILL | 47 ms |
| SIGTERM | 37 ms |

Waits are counted in ticks of the mirror's own loop, so a mirror that was not running blames nobody. A follower answers each
heartbeat at once, whatever its disk is doing. The run with the 2 GiB copy saw a load average above 500 and no election.
