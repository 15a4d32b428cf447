# The office, modelled on the real lock

The next append path gives a whole shard's columns to one peer, the *steward*, by one ordinary lock, the *office*. It commits everybody's rows in passes that span columns.
Nothing of it is in the library yet. This entry is about its model, `spec/office.pml`, which comes first.

## The problem

Across machines a row takes 4.5 replicated round trips and is written twice. At the target a peer has one or two rows for a column in 10 ms, so batches within a column cannot help.
A prototype with no elections and no lock words showed what batches across columns give, on 44 machines:

| Load | The release, p99 | The prototype, p99 | NATS, synced, a stream for each host |
|---|---|---|---|
| 400,000 rows/s, 64 peers, 4,096 columns | 130 ms | 22.5 ms | 57 ms |
| 256 peers | 26 s, holding 80,000 of 400,000 rows/s | 42 ms at 4 M/s, with 65,536 columns | 299 ms at 4 M/s |

The design came with five separate models: the office on the lock, a pass, a fenced row, a source, and who waits for whom. Each assumed that the others were right. The last round's bugs were mostly
where two features met, so we joined them before building.

## Options

| Option | Verdict |
|---|---|
| A copy of the lock's model with the office added, as the design had | It drifts from the lock at the lock's first change |
| The office under `#ifdef` in the lock's own files | **Chosen.** `lock.pml` without it has exactly the states that it had (321,632 with two peers, one call, a kill and two repairs) |
| A sender with a real mailbox and real rows | Not tried. A parcel's contents are chosen when it is judged instead: any row that the owner would accept is taken to be on its way. That covers every sender, resend and delay with no state of theirs |

## The rules, as checked

```text
take       count a death if the office is cut short;  redo a whole journal's tail and epoch, but not the record's count;  redo its seal
delegate   as the column's holder, with the cursor at rest and the bell clear: write the record, and then clear the slot
pass       first of a term: the record must be delegated and whole, and the bell clear;  the epoch rises;  dirty if the counts differ
           frame;  journal (the commit);  then the record and the seal, in either order
lend       the ordinary repair, by the office's holder alone;  it forgets what it knew of the column's sources
mend       a torn record is left to the office's live holder, if there is one
upkeep     between passes, on a whole delegated record, with no new epoch: the source's offset, then the head, then the erasing
read       the record;  if it is delegated: the journal if there is a frame at the tail, and IN EITHER CASE the record again
fenced     the sender declares before it sends, and its unlock waits for its seals
           a steward sets the serving bit, then reads the revocations;  any other holder bounces
           the guard's repairer waits for a farewell between passes or for the term's end, or revokes the steward
```

## What joining them found

**A reader can miss a committed row.** The design read the record again only if it had found a frame at the tail. But a steward truncates with no lending. So the reader takes the old tail while the row is only in the journal,
the steward then covers the row, truncates and erases it, and the reader finds no frame and answers with the old tail. It says "nothing new" of a row that had been committed before it asked, where it should say `truncated`.
The separate model of a pass had no truncation. The reader now always reads the record again (`READING_THE_TAIL_AFTER_NO_FRAME`). The reads can go in one ordered batch, so a server needs no further round trip.

Three things that the library must not get wrong showed as mistakes of ours in the model:

- "Delegated" as "the request is at least N" also matched the model's mark for a withdrawn request, and gave a false dirty notice. No other special request may lie in the delegation's range.
- A steward that finds the record torn before its first row must bounce the parcel. With no way on it kept the office, and the waiter hung.
- The checkpoint of a source's offset needs no position of its own. Rolling forward from the head is idempotent, so one word, written before the head moves, is enough.

Two removals went unnoticed at first, the bell's and the forgetting at a lending. Both need three or four rows in the column, and the ring had two. So a bound can hide a step as well as a bug, and each step is tested with its own bounds.

## The searches

All but the last have two peers. The suite runs those under 10 million states, and 33 of the 34 removals, each of which gives a violation.

| Bounds | States | Result |
|---|---:|---|
| One call, a kill, a repair, two terms, delegated, with progress | 2.2 M | No violation |
| The same with damage in place of progress | 2.8 M | No violation |
| One call, a kill, a repair, two terms, with progress and torn slots | 10 M | No violation |
| No call, a kill, two terms, three rows, two chores and a reader | 8.5 M | No violation |
| One call, no kill, a repair, two terms, a fenced row, with progress | 15 M | No violation |
| Two calls, no kill, a repair, three rows and a chore | 25 M | No violation |
| Two calls, a kill, a repair, two terms and two rows | 192 M | No violation |
| One call, a kill, a repair, two terms, two rows, a chore and a reader | 499 M | No violation |
| The same with fenced rows in place of the reader | | Not finished in 40 minutes, with no violation until then |
| Three peers, three calls and four terms, delegating while the cursor is not at rest | 213 M | The bypass bound is broken, as it should be. The search without that mistake was not made |

## Left out

- **Several columns.** Each column's reads are linearizable at the journal's last word, so rows of one pass appear together. But the rule that a steward never blocks on a column, and a backup's order of locks, rest on the design's own small model.
- **The order of single stores.** A journal is whole or torn, and a seal stands for its verdicts. The simulator's hostile cache must check the fences and the checksums.
- **Volatile mailboxes and a change of leader.** The design's model found that they only delay a parcel.
- **Damage to a tail or a journal, restores, migration, shared holds and the clock's floor.**
- **The office's own lock,** which is an ordinary one, and the 250 ms.
