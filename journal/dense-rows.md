# Dense rows: 80 bytes for a row of 64

A row of 64 bytes took 128 in its column: 32 for the frame, and the rest to fill two lines. A mirror writes each of those bytes twice, in its log and in a checkpoint, and the leader sends them to two mirrors.
On one stripe of the large load a row cost a mirror's disk 342 to 350 bytes. Frames were 128 of the 186 bytes that a row took in an entry. The target was 190 bytes on the disk, with a frame of 72.

A column that is made through servers now counts words, and gives a row of up to 240 bytes a header of 16. So the row takes **80 bytes, and not the 72 that were asked for.**

## What it gained

| Measure | Lines | Words |
|---|---|---|
| A spike with frames of 72 bytes, on one stripe: wire; log + rest | 108; 116 + 166 | 88; 99 + 91 |
| The same, a follower's processor time | 1.50 µs | 1.33 µs |
| This change alone: a mirror's disk at 100,000 rows/s for 5 s, three runs each. Such a short run writes little but the log, where LZ4 had already squeezed the padding | 106 to 110 | 95 to 98 |
| Encoding one frame, on a crowded machine | 64 to 76 ns | 76 to 92 ns |

On 44 machines at 3 M rows/s a mirror wrote 195 bytes for a row. That build had the round's other changes too, so it is not this change's own figure.

## Why not 72

The spike's one word had a form (2 bits), a size (8), an epoch (24) and a checksum (30). It left out two things that are promised.

**The run's name.** `settle` looks for an answer last in the column itself, where the first row of each run has a name of 42 bits. That is all that is left after damage to a verdict, after a restore, or past the log of kept verdicts.
The plan was to name only a run that gives out a token. But no sender knows that beforehand: any run gives one out if its sender dies or its deadline passes.

**Large epochs.** The clock's floor rises by 1,024 a second, so the first change of leader after 4.5 hours takes every epoch past 2^24. A restore adds 2^40.

| Option | A row of the large load | Verdict |
|---|---|---|
| No names | 72 | It narrows a promise |
| A name of 26 bits, in the epoch's place | 72 | A search of a million rows gives a false "committed" 1.5% of the time, and the epoch needs another home |
| A word for the name before each run, and another for a large epoch | 78 by calculation, since a row has 0.75 runs. About 74 on the hottest stripe. 80 after that change of leader | A row's size would depend on its path and its epoch. Senders, tokens and users all work out positions from sizes |
| The same, with the epoch's upper bits kept beside the cuts | 78 | That log is finite, every reader with no lock needs it, and damage to one line would cost every row its epoch |
| **Two words for every short row** | 80 | Chosen. A frame proves itself, and its length follows from its size alone |

**The way to 72,** if 2 to 6 bytes come to matter: give the later rows of a run one word, and let the run's last frame carry the name and the epoch for all of them. A truncation never drops that frame before the others. A read that stops inside a run must then look ahead, and damage to that frame costs the whole run its epoch.
A row that travels alone cannot go below 80 with these promises.

Two words are exactly full. The size is in words, with a flag that says that the last byte counts the padding, which saved the two bits that the name needed.

## What a checksum of 30 bits changes

It is ample for checking a row at a known position. It is weak for a search, which tries every word: one word of garbage in 2^31 passes for a frame.

| Search | What could go wrong | Rule |
|---|---|---|
| Retention looks for the next row's start | With rows of 1 MB, one drop in 30,000 would put the head inside a row | A short frame counts only if the frame before it ends there. Tests plant a false frame, and two removals show that they notice |
| A reader skips damage | A row that nobody wrote, in 6% of damaged rows of 1 GiB | After 4,096 words, a short frame counts only if another row follows it |
| A restore has no head and no tail | It needs to know that a frame is whole before it knows its position | The checksum is the hash *plus* the position, modulo a prime, so neighbours vouch for each other. A lone frame is tried only in the laps that are known |

The modulus is a prime because rings and gaps are often powers of two, and a stale frame would pass 2^30 positions later.

**What is left.** A restore that searches far can place a run of another column's short frames wrongly, about once in 3,000 such runs. It needs a damaged record or a page of another age to search at all.
A lone short frame with damage on both sides is not found by such a search. Damage anywhere in a short frame hides its header too, so `settle` says `corrupt` where a long frame's intact header would have answered.

## Other choices

| Question | Answer |
|---|---|
| How is a row found from its end, with no trailer? | By trying the 31 lengths. Only a word that claims the very length is hashed |
| Why do columns on memory keep lines? | A writer must first fetch a line that it shares. In the spike that took an append under the shim from 1.2 to 2.1 µs. A dense column that is opened by path pays that, and works |
| Datasets? | They keep lines. Their rows are packed into blocks soon anyway |
| Where is the unit kept? | In one bit of the entry's size, so the copy of the extent and the office's slot have it too, and a restore that loses the name keeps it |

Many older names, such as `kept_lines` and `lines_used`, now count units. Renaming them was put off, since it would have touched files that were all being changed at once.

## Wrong guesses

- We bounded the search for a lone frame by the positions already known. With the record lost, rows after a restore's gap were then missed. A new test found it, and the root's floor now bounds the search.
- We let a transaction's row be short whenever it named no decider. The audit, which checks that rows leave no gaps, found that its size then depended on which domain decided. It is now always long.
- We fetched a shared line before each store, and flushed at the end. That put a fence between a store and its flush, which the tests of discipline forbid. Such a store is now flushed at once.
- We expected hashing the caller's bytes, and not the frame that had just been stored, to make encoding faster. The difference was within the noise, so the format stayed.
- The search for rows that a growth left behind first kept its reach in bytes. That was eight times the tries at four times the cost, and a test of seconds took minutes. It now keeps its reach in positions.

## Tests that changed

None was deleted. Each of these runs through servers, and had counted a short row as one position.

| Test | Change |
|---|---|
| The audit's checks of columns and submits | They take a row's length from the manual's table |
| The audit's drill of a limit of bytes | Its rows are padded to 32 bytes, so that they still overflow the limit |
| The fault search's client, the audit's client, `StewardScene` and retention's `bytes_in` | They ask the column for its unit |
| `Fates`, `GuardedSender` and `FencedRows` | `origin + 1` became the end of the first row |
| `CutTruncationIsNeverErased` | It truncates at the end of the first row |
| `FullColumn`, and `StewardsDrops` | Rows that were meant to take a line are padded so that they still take 64 bytes. One bound is converted with the column's unit |
| `Ways` | The model has the sizes of short frames for the routes through a server |
| `FailedUnlock.UnlockForgetsAppendThatTimesOutMeanwhile` | Its first row is padded, so that the second still starts the next line |
| `test_sizes.py`, `test_distant_readers.py`, `test_overtaken_reads.py` and Python's `test_retention.py` | They expect positions in words where the region is served |
| The two losses of power of `Salvage` | They also run on dense columns. A row is excused if its header lay on another page than its contents, which never happens in a frame of one line |
