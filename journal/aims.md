# Going after the aims

With every must met in the simulator, we tried ideas on the missed aims until three in a row gained nothing. A gain
is more than 3% in some load's p99 or in the highest rate, over three seeds, with no loss of 10% on another.

All that was built is in `bench/alternatives/aims.patch`, under the names in the tables. Figures are from
`fablock-bench --fabric sim`, as the range over seeds 1 to 3. Runs last 0.5 s, the traces 0.25 s, and those at
millions a second 0.08 to 0.17 s. Each loser was run first with one seed, and then again with three on top of the gains.

## Where the time went

At the headline load the aim is a p99 wait of 8.8 µs, and 1.46% of requests waited longer. From `--history`:

| The request | % of all |
|---|---|
| Met nobody, but queued behind its own peer's last request, which had met nobody either | 0.67 |
| Met a stalled access | 0.28 |
| Waited for another peer | 0.25 |
| Queued behind a request that had | 0.12 |
| Met a repair, or queued behind one | 0.07 |

So the tail is mostly two ordinary passages end to end. On a crowded domain, which 45% of requests find, a passage
is 11 accesses: 7 to enter, the row, the cursor's slot, the bell and the record. The highest rate is another matter. It is set
by the hottest domain's hand-over, which was a poll, the row, the cursor's slot, the bell and the record.

## On `serial`, in order

| | Idea | p99 at the headline load (µs) | At Zipf 1.2 | At 3.6 M/s | Highest rate (M/s) |
|---|---|---|---|---|---|
| | Before | 9.57–9.60 | 11.8–12.0 | | 3.00–3.05 |
| 1 | **A waiter listens to the bell for its own heir** (PB) | 9.54–9.73 | 11.8–11.9 | 80–85 | **3.63** |
| 2 | A waiter that has just polled claims without a look at the claim (FF) | 9.60–9.66 | 11.6–11.8 | 76–79 | 3.63–3.69 |
| 3 | Poll eight times before announcing, so that fewer rounds start (QW) | 9.98–10.2 | 13.7–14.0 | 82–117 | |
| 4 | A prompt release in a round skips the bell (NB) | 11.9–12.6 | 54–55 | 233–266 | |
| 5 | A round starts at the first ringer's seat (HS) | 9.60–9.66 | 11.7–11.9 | 73–85 | |
| 6 | The waiter reads the cursor's slot too, which breaks the bound by one (PS) | | | | 3.75 |
| 7 | **Twice the weight on collisions** (TW) | 9.60–9.66 | 11.7–11.8 | 66–83 | 3.63–3.69 |
| 8 | A copy of the free record in the claim line, on crowded domains (CP=1) | 9.31–9.41 | 11.7–11.8 | 68–88 | |
| 9 | The same on all domains (CP=2) | 9.44–9.47 | 11.5–11.7 | 86–99 | 3.63–3.69 |
| 10 | The waiter remembers four ringers, and hands to the oldest (PL) | 9.66 | 11.7–11.8 | 77–93 | |
| 11 | New waiters ring less, so that old ones are heard (PO) | 9.60–9.66 | 11.9–12.1 | 78–111 | |
| 12 | A life forgets its history faster (HD) | 9.57–9.73 | 11.9–12.1 | | |

Ideas 1 to 6 were built together. Ideas 1 and 7 were kept. At 256 peers and 8 M/s they took the p99 from 21.1–21.3 µs to 18.8–20.1 and then to
18.1–19.6, which meets that aim, if barely: a later commit gave 17.9–19.97.
No trace lost more than 2%. Real processes showed no change above their noise.

**Listening.** [fast-path.md](fast-path.md) had dismissed reading ahead by the heir, because a stale look at the cursor's
slot can cost a waiter its turn. But the release makes two reads, and only that one carries the bound. The bell is a
hint already, and a waiter sees every grant, so it knows whether a ringer that it heard has been served.

The first tidy version forgot a ringer after 24 µs, and gave 81–108 µs at 3.6 M/s. Always taking the newest ringer gave
110–145. Keeping the first one heard serves waiters roughly in order, and the order matters as much as the read. That
suggested ideas 10 and 11, which only added noise. Idea 6 shows that the bound is not what keeps us from 4.2 M/s:
breaking it gains 2%.

**The copy** in the claim line makes one read serve as the record and as the look at the claim. It is safe, being no
more than a stale read of the record. It takes the median from 4.1 µs to 3.6, but each release must write it, so a
passage is no shorter and the p99 gains under 3% on every load. On all domains it costs host-affine traffic 23% and spanning rows 9%.
It would also have been a fourth way in, for the model to cover. We left it out.

## On `overlapped`, in order

| | Idea | p99 at the headline load (µs) | Moving hot set | Bursts |
|---|---|---|---|---|
| | Before | 6.67–6.72 | 13.9–14.0 | 10.8–11.4 |
| 1 | The network's paths, with the dash (DA) | 48–51 | | |
| 2 | **No blind claim where the cursor was last seen moving** (OC) | 6.66–6.69 | **7.20–7.39** | **9.66–9.92** |
| 3 | A life forgets its history faster (HD) | 6.67–6.72 | 7.25–7.34 | 9.79–10.2 |
| 4 | The last claimer repairs without asking who is inside (FA) | 6.64–6.69 | 7.30–7.41 | 9.73–9.92 |
| 5 | The bell comes with the last read of the claim (RA=1) | 6.51–6.56 | 7.26–7.42 | 9.76–9.89 |
| 6 | The cursor's slot does too (RA=2) | 6.61–6.70 | 7.62–8.35 | 10.4–11.3 |
| 7 | A release reads eight slots (ST) | 6.91–6.98 | 10.6–11.1 | 11.8–12.0 |

Ideas 5 to 7 were first tried before idea 2, with the same verdicts. The dash pays on a network because its steps share
one round trip. On memory each fenced step costs its 600 ns, so the dash is five steps where we had four, and it
claims blind.

Idea 2 came by accident. The comparison runs the traces only on `serial`, and we ran them on `overlapped` to check idea 5.
On the moving hot set `tuned` gave 8.5 µs and beat us. It was the lag that [fast-path.md](fast-path.md) had found and
cured with the cursor, on the one path that decides before it has read the cursor. The cursor as the peer last left it does as well.

## What the other aims would take

To price a design before building it, we let the simulator skip accesses. These are not protocols.

| If | p99 at the headline load (µs) | At Zipf 1.2 |
|---|---|---|
| Half of `tuned` | 8.8–8.95 | 11.1 |
| There were no cursor, and so no bound (NW) | 9.34–9.41 | 12.2–12.6 |
| The door held the record, so an acquire were 5 accesses and a release one more (FR=2) | 8.86–8.96 | 10.8–10.9 |
| Both | 8.58–8.70 | 11.2–11.3 |

So three aims are really one: five accesses would just about reach the other two. The door would have to be opened after
the record is written, and a releaser that stalled between the two could then open it for a record that a repair has
passed. Its slot must show when it has finished, which is another write, and by our count takes the gain back. The
[home granter](home-granter.md) gets there by giving up the design.

On `overlapped` the splitter is a write, a read, a write and a read, which is 2.5 µs however it is batched. Nearly half
of the requests over 5 µs had only queued behind an ordinary passage of their own peer.

`tuned` is still ahead where it is one small node: on `overlapped` at 8 and 16 peers by 7% and 11%, and on `serial`
with 4 peers on 2 domains by 29% (one seed).

## From a revocation to the next grant

The median was 0.06 ms and the worst 0.29. The repair is not the slow part. Some waiter of 63 always wakes at once and
repairs, but it hands the domain to the first waiter after the cursor, and after 50 ms of stillness that one slept for
195 µs at a time.

| A nap is this share of the stillness (SL) | Worst of 36 faults aimed at holders (ms) |
|---|---|
| 1/256 | 0.29–0.65 |
| 1/512 | 0.18–0.25 |
| **1/1,024** | **0.15–0.17** |

A command that waited for 0.1, 1 and 5 s used no more processor time that we could tell from noise. With the usual mix of
faults the worst was 0.21–0.31 ms, and on a later commit 0.13–0.17, since any change moves the faults. The 0.31 was a
second kill, 0.1 ms into the recovery.

Other seeds gave 1.4 and 2.2 ms. Their histories show a dead waiter being timed from its own revocation, while the
domain's holder had still to be revoked. So the report errs on the long side when faults overlap.
