# senders-queue-for-full-column

State: partly fixed. The same load has a second cause of long waits: [appends-keep-steward-from-hot-column](appends-keep-steward-from-hot-column.md).

**Found by** the last check, with a recorder that an independent model wrote.

**How it showed.** 64 peers offered 400,000 rows a second through two mirrored stripes, on 32 cores, while peers were killed and paused. One run committed 322,000 a second, refused 1.2 million submits, and had waits of 20.6 s and a reclaim of 292 ms.
With faults of mirrors too, it was 228,000, waits of 40 s, and eight reclaims of up to 1,450 ms. No row was lost or wrong. The benchmark holds that rate through mirrors with a p99 of 15 ms.

**How it was traced.** The recorder's load differs from the benchmark's. Its links take 1 ms each way, it makes 600 other calls a second, and its columns are small: a busy one fills in 5 to 10 s, unless a consumer truncates it.
A copy of the recorder printed each two seconds' rows, refusals and waits, and the times of the consumer's locks. Every refusal that it sampled was `column_full`, and the waits began to grow with the first of them.

The consumer has 16 threads, and a lock and a truncation take about 250 ms there. So it truncates some 60 columns a second, which is too few, and those refusals are right. The waits were not.

These are single runs at the full size. In those marked *, the host took a fifth or more of the processor time away.

| Code | Columns | Faults | Committed a second | Refused | p99 | Longest reclaim |
|---|---|---|---|---|---|---|
| 82d99659 * | As given | None | 277,000 | 2.4 M | 8.7 s | |
| 82d99659 | 16 times larger | None | 393,000 | 0 | 0.42 s | |
| f7608145 * | As given | Of peers | 187,000 | 4.3 M | 8.8 s | 1,932 ms |
| f7608145 | 16 times larger | Of peers | 391,000 | 0 | 0.66 s | 170 ms |

So the release did the same, and I was wrong to look for a backlog that a fault had started. It needs no fault, and with room in the columns and quiet cores, the faults of peers did no harm.

**Cause.** A steward's verdict "full" sent the run to the column's lock, where a visit found out which of its calls fitted, and worded the error. So each of 62 senders queued for each full column, again and again.
The consumer stood in the same queues, and its `lock` went from 0.1 s to its timeout of 3 s. It then truncated 5 columns a second, so more columns filled. The looks of all those waiters slowed every round trip, and with them the reclaims.

**Fix.** The verdict is the answer. A steward now says "full" only where an owner would refuse the run too, and otherwise "take the lock". A sender refuses a run of one call on that verdict. It sends the calls of a longer run again, each as a run of its own, until one is committed.
The steward also says "full" of the runs behind a bounce, so a whole backlog is refused in a few round trips. No field or kind of a verdict is new. Stewards of earlier releases also said "full" where they were unsure, but they cannot serve format 5.

| Also weighed | Why not |
|---|---|
| Refuse the whole run | A row that fits would fail for its neighbour's size |
| The sender reads the bounds with no lock | By my estimate that is 160,000 reads a second in this load, of several round trips each |
| The verdict gives the free room | It saves one round trip, and changes the format |

**Test.** `FullColumn.SendersQueueForItsLock`. Among 24 senders a refusal took 930 ms, and the truncator's `lock` 328 ms. Both now take under 100. The other `FullColumn` tests check that only what does not fit is refused.

On real processes, with 24 peers, a sixteenth of the rate and of the columns' sizes, and no faults, the 90th percentile of the consumer's `lock` had doubled after 16 s, and 57 columns had rows that waited over a second. With the fix it stayed level for 24 s, with at most 4 such columns, though 101 were full.

**Not shown.** The fix has no quiet run at the full size. In one run with the faults of mirrors, the host took a third of the processor time. The consumer's median `lock` then stayed under 1 s, where it had reached 3.5, but rows waited up to 33 s, most likely for the second cause, and six reclaims took 0.4 to 1.2 s.
Runs of the two first seeds met my limit of 90 s, which included the recorder's own checks, and their output was lost.

**What is left.** These still take the lock when full: a dataset, a column whose rows span a restore's gap, a column with a limit whose drop has failed, and any column that no steward has.

**Cost.** A `column_full` that comes from a steward does not say how many bytes are free. A call in a longer run is refused one round trip later than a lone one.
