# Volatile lines and relaxed reads

A row that went through a mailbox was logged twice, and each look at a mailbox waited for a round among the mirrors. In a prototype of stewards, at 2 ms and 400,000 rows a second,
durable mailboxes gave a median of 12 to 15 ms and 200 logged bytes a row, and volatile ones 6 to 7 ms and 112. The product's gain from this change alone was not measured.
In the simulator a relaxed batch takes one round trip while all three disks are stalled.

## Options

None of the losing ones was built.

| Question | Option | Verdict |
|---|---|---|
| Where volatile bytes live | A range of addresses that the server knows | It would have to know the offices' layout, which a migration places anywhere |
| | The stripe's own pages, unlogged | The mirrors' checksums would differ, and a checkpoint would store them |
| | A second memory at the same addresses | Chosen. The kind of access selects it, so on shared memory all kinds are plain |
| How replies pass a write's | Replies out of order | A new wire version, and a second way to resend |
| | A connection of their own | Chosen. A peer has one more for each stripe that it sends to |
| A batch of both kinds | Split it | A fence between a logged write and a volatile one would hide a whole commit. So it is refused, on memory too, where tests will meet it |
| The bound on memory | Refuse a write | That ends a life for bytes that nobody needs |
| | Drop the page used longest ago | Chosen. Users must survive zeros anyway, and a ring's oldest pages have been read |
| A deposed leader | Answer only within a lease of the last round | It gains at most 0.2 s, and needs a clock in the front end. The leader steps down within 0.4 s anyway, which a test times |
| A leader of 0.3 | Drop the writes at the client | Allowed by the contract, but nothing would get through |
| | Plain accesses until all mirrors are upgraded | Chosen |

Under overload a commit's several rounds of the loop each waited for every socket: in the prototype, a median of 129 to 203 ms with 1,024 links, against 19 to 24 with priority.
So a round now takes at most 32 arrivals of ordinary clients. That number was not tuned.

A leader that no client reaches hands over. A steward on its own machine would have hidden that, so an office's seat does not count, and a sender's relaxed runs do.

## The search

Each writer's life in `fablock-mirror-search` also makes relaxed runs, with its volatile word at the address of the board that every other read checks. Seeds 300,000 to 300,499 made 1.7 million of them
beside 970,000 writes, with no violation. Without the refusal of revoked lives, or without the blanking, seed 1 fails.

## Peers' heartbeats stay durable

A steward's heartbeat is volatile, since revoking a steward too early harms nobody. For peers the plan was the same, so that an idle region would log nothing. It was argued through and not built.

1. A beat's answer renews a lease: `fablock run` lets its command go on by it. A deposed leader answers a volatile write. So each beat would still need a round among the mirrors, in the same term.
2. A beat that was answered must be seen by every later look. A volatile one is lost at a failover, so a watcher that went on counting would revoke within the lease. It must start again at each new term.
   A dead holder then keeps its locks for a whole further lease after each failover, and for ever if leaders change more often than that. Today a failover only pauses the count, for 250 ms.
3. A peer that stays briefly leaves a note of a holder's beat, for a later process to compare. Zeros before and after would look like an unchanged beat, so the note would need the term too.
4. The beat also says which life last sat in a seat, and how old it is. Joins, restores and migrations rest on that, so there would be two beats, and a rule to merge them.

The second weakens a promise, and no way round it was found. The gain is small: a stalled disk accuses nobody today, because a look at the beats waits behind them.
What remains is that an idle region syncs its first stripe's log for its peers' beats, and that a stall longer than a lease freezes a `run`'s command.
