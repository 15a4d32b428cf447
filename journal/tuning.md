# The tuning of format 5

These thresholds and pauses choose among safe ways of doing the same work, so a user need not know them. They stood in the manual, and are kept here with their reasons, as they were before the late reclaims were fixed. The code has the present values.

## Waiting for a lock

| Where | A waiter |
|---|---|
| Cores to spare | Spins, and yields after 5 µs in which the domain has not changed hands |
| A crowded core: within the last second, 2 of 16 yields in a row took 1 ms | Spins for up to 1 ms, and then naps until about its turn. It stops ringing, so that it is granted no sooner |
| Over a network | Polls if it is next, and otherwise sleeps until about its turn |
| After 8 ms of stillness, or 32 round trips | Sleeps. After a second it leaves the watching to its peer's heartbeat |

A thread that holds no other lock may give up its core in `unlock`. It yields if another thread wants the core. It also rests after a *convoy*, which is a wait behind more than four grants
that went more on handing over than on holding. A long queue is likely to hold a waiter that has lost its core, so it must be left to empty. The thread pauses for a random time, and on memory pauses again while it sees the domain held.
The pause doubles each time that it comes straight back to a queue that crawls, and a whole rest takes under 3 ms for each live peer. The first convoy costs no rest unless the core is crowded. On memory an `append` rests in the same way.
On a crowded core a peer's heartbeat wakes without pre-empting anybody. A caller is never held back inside `lock`, and its scheduling is never changed. Clocks never decide who owns a domain.

An office leaves a column that it has lent for up to 100 ms, until its asker has had it. If it is asked again before it has made eight commits there, it stays away for 50 ms, and then for twice as long each time, up to 2 s.

## Reading the seats

However often the bell rings, a peer reads the seats at most once in 120 ns × seats × peers. Under those first two graces it waits ten
times as long, and over a network thirty times as long again, up to 4 s. Neither delays the news of a death. Over a network the peers take turns to read that, over 640 ns × seats × peers, and its sweeper does not wait for its turn.

Starting or ending a thread waits for as long as the program frees or populates memory. So each life has an *assistant* thread, which starts and ends its sweepers, its exit watches and the writer of its counts. The beats go on meanwhile, and during a close.

## Crowds

- A peer beats that many times less often than usual, even while a death is unswept, but at least twice in a lease. It writes its counts less often too.
- For 4 s after the server has taken over 50 ms to answer one of its beats, a peer asks for a grace of half a second times the factor, and allows others as much. A silent peer in a crowd may therefore keep its locks for up to 3 s.
- It waits 100 ms longer for a silent server for each step of the factor above 1. So a failover after a lost machine takes up to half a second longer.

Among more than 128 peers, hundreds may die at once. There each death's sweeper only bids for the baton, at once. Its holder takes all the deaths, and asks every 10 ms whether there are more.

## Needing a lost stripe

Beats go to stripe 0. A peer also asks every other stripe something twice a second, and its beats name one that has been silent for a second. They say that it *needs* the stripe if:

- it holds a domain there;
- one of its calls or unlocks cannot give up a lock, on any stripe, until that one answers; or
- it holds no lock at all, and has a call or an unanswered write there.

It may also have been granted a domain there without knowing. So beats that only name the stripe count too, for a peer whose own caller has found that life holding its domain.

## A job's wiped record

A joiner that lost the seat can wipe the claim line, which has the record, late. So the keeper also inverts the checksum of its occupant line, which only it writes, to say that there was a record. A live keeper writes a wiped record again. A dead one's holds
up every revoker until an operator comes.

## Footprints

| Where | A life's footprint has |
|---|---|
| Through servers | The domains that it holds or waits for, and the last few that it used. The write travels with the call that needs it |
| The same, if it locks over about 600 different domains a second | Every domain, until it locks again at least a second later. That spares it the writes |
| On memory | The first 16 domains that it opened, and every other that it has ever locked. Only the first lock of each pays for a write |

A footprint tells little once it has a thousand domains. A stripe with no room for offices has none.

A repair reads 64 bytes for each seat whose footprint has the domain. If all footprints are full, a stripe's server at 1 Gbit/s sends those of 2,500 domains and 192 seats in 250 ms.

`fablock-reclaim` times the reclaim of 4,096 domains over 2 ms links. With 64 peers a sweep reads up to 19 MB, if every [footprint](../docs/membership.md#footprints) is full, so one server needs 1 Gbit/s.

## Visits and offers

| | On memory | Through word servers |
|---|---|---|
| Who does the work | The calling thread. A background task picks up what callers have left, within 2 to 20 ms | One task for each stripe, in one round trip a pass |
| Who serves | For up to 100 µs, a peer that had to queue or was overtaken on a crowded core. An `append` that queued at once counts only after a wait of 100 ms. Or the task, if rows come every 10 µs and a core is spare | The holder, once peers have met at the column |
| The holder leaves | After 20 to 60 µs with no rows | After 128 round trips with no rows, from 20 ms to 1 s |
| Rows are batched | While the column is held, and while submits come under 10 µs apart | While a pass or a visit is under way |

## Sending to a steward

One task for each stripe packs the waiting rows of all columns into a *parcel*. Columns take turns, so a long backlog in one delays no other.
If the peer is awaiting no answer, the parcel leaves at once. Otherwise it leaves at the next *tick*, in a packet that also asks for the earlier answers.
A tick is a quarter to a half of the time that an answer has lately taken, and at most 50 ms. So a server that falls behind gets fewer and larger packets. A busy peer also keeps to its share of the server's packets, which is one in 4 ms among 64 senders and one in 32 ms among 1,024. It sends fewer while their answers come late.

The steward's writes travel as one [batch](../docs/batches.md), and up to 16 passes can be on their way. It reads the heads every 250 µs through servers, and [more often](../docs/stewards.md) on memory with up to 100 senders.
With no work it slows down to one look in 4 ms, and after a second it lets go of its columns.

Through servers, rings and heads are *volatile*: they are kept only in the leader's memory, so a row is logged once. A new leader starts with blank ones.
The sender then writes the same bytes again. After 50 ms with no answer it repeats only its oldest parcels, so that it adds little to an overload. The cursor keeps a parcel from being judged twice.

| The peer starts to use it | When |
|---|---|
| At once | It finds that the office has the column. Or, through servers, eight of its columns have rows waiting |
| As soon as a steward serves | Through servers, it has met other writers at its columns eight times in a second |

These rows always take the lock: a row for several columns, a submission of over 64 KiB, a dataset's large batch, and an `append` with less than 16 round trips of time.
If somebody else holds the column, its rows are sent again for at least 100 ms and 128 round trips. Then they queue for the lock, and on memory the senders do so one at a time, 20 ms apart.
Through servers a sender waits longer if many of its columns are queueing. After a wait in the queue it stays out for up to eight times as long, so that the queue empties and the steward gets the column back.
An `append` queues at once if its deadline is near, so that it does not end as `unknown`. Through servers it also does so once it has taken the lock twice in a row.
When a [dataset](../docs/datasets.md)'s log is three quarters full, the steward tells one sender to take the lock and pack it. Only that dataset's rows wait meanwhile.

A sender that gets no answer for 10 ms, or for twice the usual time, looks at the office. If nobody has it, the waiting senders pick one of themselves, which takes it and serves everybody from a background task.
It leaves after a second with no rows, when its table is closed, when a steward of a higher rank comes, or when it finds that it is serving only itself, one row at a time.

## Stewards on memory

| What happens | When |
|---|---|
| A peer asks for stewards | For 320 ms most of its commits have waited over 1 ms, and it has met other writers. It takes 80 ms if rows are pouring in. A stall counts as 5 ms at most |
| Another peer joins in, for one office | It finds that the office has its column, or it is late at a column and finds that office served. It then leaves the lock's queue |
| The peer stops asking | Its rate has halved, or 30 s have passed |
| A steward lets go of its columns, and sends all rows to the locks | For a second nobody has asked for it, and it has had under 100,000 rows |

A steward is a thread of a sender's process, which may use any core that the process may. Peers that serve fewer offices get the first chance at a free one.
The threads that call the library send the parcels and fetch the verdicts. If they stop calling, a background task takes over within 8 ms.

A sender has one parcel undecided in each office, or several if they are full. A busy one sends once in a *round*, which grows with the live peers: 0.5 ms for 64, and 4 ms for 256. A steward makes about four passes in a round.
So while stewards serve, a row takes about a round where a free lock takes microseconds. That slows a thread that calls `append` in a loop, which should use `submit` instead.

## Erasing a busy column

If others are using the column, a truncation leaves most of the erasing to its unlock, which takes short turns between theirs. If somebody
then holds the column for 250 ms, a task goes on with it, and closing the table waits up to 10 s for that. If that time runs out, or the truncator dies, the peer that sweeps its life finishes the job, half a second later or as soon as the column is free. A call under the column's lock gives that work 5 ms at most, unless it is another truncation.

## A backup's pause

- The backup keeps its place in a queue that moves. If one holder stays for 100 ms, it lets the other locks go and starts again with that one, with twice the patience, up to a second. So slow holders and long queues lengthen the pause. It also starts again after 2 s of a server's silence, or if its own disk stalls.
- Plain bytes that have changed are copied whole under their own domain's lock, and so are a dataset's newest blocks.
- If more than 8 MiB of rows are still new, the backup unlocks their columns before it copies them. If one is truncated first, it starts again and keeps that column's lock while it copies.

## The word client

- An explicit batch leaves at once, as runs of its own.
- Other accesses leave as one run when somebody waits for one, at most four times in a round trip. A read is pinned only if a write follows it.
- An access over 64 KiB is cut up, and keeps under way what a gigabyte a second moves in a round trip.
- After a break or a redirect it tries every mirror at once. Its pauses then double from 10 ms to a second, and vary by a quarter either way. It looks names up afresh, each by itself.
- One of a peer's links to a stripe pauses for at most 50 ms, or 160 ms for a mirror that is down while another answers. The other links go where that one is welcomed.
- A leader that has taken a connection, or says that it is working, gets half a second to answer the attach. The link calls nobody else meanwhile.
- When a leader names its successor, each link connects to that mirror alone, and goes on using the leader until the lead moves.
- Twice a second a peer asks each stripe for its allowance. Past that, it asks for room before it writes data.
- It also tries the mirrors that a welcome has named, unless its URL has none of them.
- It believes a welcome or a refusal that has the format number which it knows, or that most of the stripe's addresses bear out.
- If a server that owes a reply is silent for 100 ms, it keeps the connection and tries the others. If the server answers after all, the peer pauses before it does so again, for a time that doubles from 50 to 800 ms.
- In a [crowd](../docs/membership.md#crowds), it waits up to 500 ms longer before it calls a silent server again or tries the others.
