# Slow servers and silent ones

A deadline cannot end a wait for a word server at once, or `try_lock()`, whose deadline is now, could never finish a round trip. So past its
deadline a caller waits a little longer, its *patience*. That used to be 100 ms plus eight average round trips, at most 250 ms, since the last
answer. It took four things for silence that are not:

| What | Why it counted | What followed |
|---|---|---|
| A far stripe | One average served all stripes, and heartbeats to stripe 0 held it down. Past 250 ms nothing helped | Tries were `busy`, a backup named free domains, and an owed release or a tied unlock never ended |
| A slow disk | The server's "working" replies kept the connection, but not the caller | Tries were `busy`. No beat finished, so nobody joined and nobody was revoked |
| The caller's own pause | The clock ran while the answer lay in the socket | A leader gave up its lock |
| The length of the call | A guard's 2 s ran from the call's start, and after that only the usual patience was left | A pause of 0.4 s in a long write ended the life |

## The rule now

- Each stripe has its own estimates (`RoundTrips`). The patience is the old figure, or 100 ms and four recent round trips if that is more. Four,
  because a link's first use needs TCP, TLS and an attach before its request.
- "Recent" is the lesser of the last two round trips that did not overlap, kept apart for reads and writes. A lasting change shows after two
  answers. One stall never shows, however many requests and links sat through it, since they overlap.
- Any byte from the server ends a silence. A server that only says "working" gets at least 220 ms, and then its disk has stalled. Until it has answered a write it gets a second more.
- Only the link's task measures silence (`SilenceTimer`), after it has emptied the socket. A look that comes over 50 ms late counts as 10 ms. So a pause
  of the process, or a starved task, blames nobody, and the count still always advances.
- A guard's call asks for 2 s of such silence (`SilenceLimit`), and not only for 2 s of its own. A caller with a plain deadline also gives up after
  waiting the patience and a second for one request, so a long queue of others' writes cannot keep it.

Beats, joins, sweeps and owed releases needed no change of their own: each of their waits now lasts as long as the server keeps answering.

## Options weighed

None of these was built.

| Option | Why not |
|---|---|
| The old average, for each stripe | It grows by an eighth at most for each answer. From 0.1 ms to 300 ms that is about 70 answers, and a stripe with no heartbeats gets few |
| Wait for as long as the server says "working" | It says so through a stalled disk too, so no deadline would hold |
| Only measured write times, with no fixed second | A fresh `run -n` has made no write to its domain's stripe, and a disk that is slow only now and then would still make tries `busy` |
| The longest recent round trip | One pause of 20 s would make the next deadline a minute late |
| A second argument to `Fabric::set_deadline` | Every wrapper of a fabric would have to pass it on. The scope is kept with the thread instead, and counts only while the deadline is its own |

## What it costs

- At first that second was given always, and [made deadlines up to 1.25 s late](bugs/stalled-disk-outlasts-deadline.md). In the simulator a `lock(10ms)` now
  gives up within 250 ms of its deadline behind a stalled disk or a paused server, also after earlier stalls of 20 s.
- Behind a server that is far or slow and then falls silent, deadlines are late by four of its round trips.
- While a server is overdue, the link's task wakes every 10 ms and a late caller every 5 ms.
- A write that takes over 220 ms, and four times the recent ones, still counts as a stall. A try waits a second more, and is then `busy` with a message that names the server.
  Nothing can tell it from a stall that will last.
- The window for bulk follows the stripe's *shortest* round trip, so a link that becomes slow later moves bulk slowly until the table is opened again.
