# The mixed load

## The problem

Every large run before this round had one kind of call, no reader, and lasted under a minute. The collapses that the trials found all need a second kind: one lock, one large row or one truncation takes a busy column from its steward. So the benchmark could not show the worst thing about the product.

A mixed run also breaks the old audit. That read every column at the end and compared it with the writers' digests. With limits and truncations the rows are gone by then, and in parts no audit ran beside the load at all.

## Who checks the rows

| Option | What it checks | Why not |
|---|---|---|
| The old way with `--retain`: count what was dropped | Only the contents and order of the rows that are left | A lost row in the dropped part passes |
| One digest for each column, summed over all writers | Every row, with little memory | One killed writer's unanswered row spoils the sum of its column, so it is useless under faults |
| Followers keep every row's place until the accounts arrive | Everything | 32 bytes a row, which is 14 GB for each follower in the long run |
| **Followers feed the same reconciler, and it takes a row for acknowledged once its writer is 131,072 rows further** | Everything | Chosen |

The digests are sums, so a row that was entered too early still shows as a mismatch. The rule can therefore accuse wrongly, but cannot excuse. It accuses wrongly if a writer dies with more than that many rows unanswered, or had a receipt in doubt that far back. All the reconciler's tests of forged records now run both ways.

The followers are threads of the checking process, so the audit's verdict needs no new way out of a child. On one machine they share the live accounts.

## Truncations in parts

A truncation must not drop what no follower has read, and parts share nothing but the region. I first planned to truncate to the tail of five seconds before, which needs a further read and still loses rows when a follower lags. It is simpler to give the truncation to a peer on the machine of that column's follower, which knows exactly how far it has got. So truncations come from eight hosts, not 32.

## Open loop with blocking calls

2,000 blocking appends a second need many threads. Each peer has enough for calls of 250 ms on average: 4 with 256 peers, and 10 with 64. They take the requests in order, so when calls are slower, all kinds queue together and their times become alike. That is true to an open loop, but it hides which kind was slow.

Each hold of 1 ms adds a row under its guard. The reconciler already rejects any other row with that epoch, so this checks exclusion across machines for free.

## A row's phases

Machines share no clock that is good to a millisecond, and a pass cannot write down how long its own commit will take.

| Option | Why not |
|---|---|
| Every process logs sampled parcels, and a script joins the logs and estimates the clocks' offsets | The report could not have the phases, and a steward would need a switch |
| The sender guesses the moment of the commit from its last two polls | That is wrong by up to half a step of 12 ms, and always the same way on a grid |
| **The steward puts its mean waits in the load line, which senders read anyway** | Chosen. It costs no byte |

So `queued` and `sent` are the row's own, `judged` and `committed` are its stripe's at about that time, and `answered` is what remains. That remainder found a bug in its first run: it was 690 ms, because senders had filled their rings with parcels that the steward had not yet fetched.
