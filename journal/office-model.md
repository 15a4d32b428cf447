# The office, modelled on the real lock

Stewards give a whole shard's columns to one peer at a time, the holder of an *office*. It commits everybody's rows in passes that span columns.
This entry is about the model, `spec/office.pml`, which came first and has been written twice. [lending.md](lending.md) has the design of the office's part in the lock.

## The problem

Across machines a row took 4.5 replicated round trips and was written twice. At the target a peer has one or two rows for a column in 10 ms, so batches within a column cannot help.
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
| The office under `#ifdef` in the lock's own files | **Chosen** |
| A sender with a real mailbox and real rows | Not tried. A parcel's contents are chosen when it is judged instead: any row that the owner would accept is taken to be on its way. That covers every sender, resend and delay with no state of theirs |

## The first model, and what replaced it

| First | Now | Why |
|---|---|---|
| A peer locked the column, and then delegated it. Lending was a repair | The office contends by itself, with a slot of its own | A steward has no seat among the peers, and so no slot or roster |
| The office counted its holders' deaths, and each dirtied every column | No count | The successor's redo is the whole recovery |
| A reader asked the journal | A reader goes by the record, which lands before the seal | One fence, in place of a change to every reader |
| A fenced guard's repairer could go on once the steward was revoked | It waits for the redo | The record may show the row only then |

The first model found that a reader could miss a committed row. It took the old tail while the row was only in the journal. The steward then covered the row, truncated and erased it, and the reader found no frame and answered
"nothing new". The separate model of a pass had no truncation. The rule that mended it went with the journal's readers.

It also showed that "delegated" must match no other special request, and that the checkpoint of a source's offset needs no position of its own, since rolling forward from the head is idempotent.

The second model refuted none of the new rules. Its two violations were our own mistakes: a leftover branch of the old delegation, and a check on false dirty notices that forbade one which the lock has always given.
It did not find the one real flaw of the first code, because there each access is one step: a batch's read of the door could see the same batch's write.

## Bounds hide steps

In the first model two removals went unnoticed, because both need three or four rows and the ring had two. In the second, three removals of steps that keep the bypass bound were not caught within 100 s each.
Passing a waiter N + 1 times takes many calls. So we assert the lemma instead (J6): the office never passes a waiter that has been passed already. Each is now caught within 8 s.

## The searches

None found a violation. The suite runs those at the top, and all the removals.

| Bounds | States |
|---|---:|
| Two peers, one call, a kill, a repair and a term, with progress | 2.1 M |
| The same with two moves, and damage in place of progress | 6.1 M |
| Two calls, no kill, a repair and a term | 0.9 M |
| Three peers, one call, a repair and two moves | 1.6 M |
| One call, a kill, two terms and a row, with progress | 3.7 M |
| No call, a kill, two terms, three rows and a truncation | 0.6 M |
| No call, two terms and a fenced row, with progress | 0.8 M |
| **Not in the suite** | |
| One call, a kill, a repair and two terms, with damage | 19 M |
| One call, a kill, two terms and four moves, counting bypasses | 8.0 M |
| Three peers, two calls and two moves, counting bypasses | 20 M |

## Left out

- **Several columns.** The rule that a steward never blocks on a column, and a backup's order of locks, rest on the design's own small model.
- **The order of single stores.** A journal is whole or torn, and a seal stands for its verdicts. The simulator's hostile cache must check the fences and the checksums.
- **Volatile mailboxes and a change of leader.** The design's model found that they only delay a parcel.
- **Damage to a tail, a journal or the office's slot, restores, migration, shared holds and the clock's floor.**
- **The office's own lock,** and the 250 ms.
