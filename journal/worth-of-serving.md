# What serving is worth

Loans need the bit in the record that now means "this holder serves offers", so offers and the mailboxes between pairs are to go. In the simulator serving did not help on idle memory: the headline's p99 was 23 µs with it and 19 without. We wanted to know what it gives on real, crowded cores before deleting it.

A switch made every holder decline to serve. These are three alternating runs of 1.5 s on 32 quiet EPYC cores, with the headline load on memory and the new ways of waiting. Each cell has the three p99s in ms. All held 400,000 a second.

| Load | Serving | None |
|---|---|---|
| `append` | 0.40, 0.83, 0.58 | 1.9, 2.0, 2.4 |
| `append` beside 32 busy programs | 11, 14, 9.9 | 12, 45, 22 |
| `submit` | 0.38, 0.39, 0.49 | **8.6, 4.8, 11** |
| Its median | 0.04 | 0.13 to 0.34 |
| `submit` beside 32 busy programs | 9.5, 8.3, 8.3 | **86, 8.5, 413** |

Offered 800,000 a second, `append` committed 391, 419 and 348 thousand with serving, and 413, 421 and 406 without.

So the guess was wrong about which call needs it. `append` keeps its rate with no serving, and its p99 is 1 to 4 times as long. But `submit` would lose both of its floors, which are 0.4 ms idle and 8.3 beside busy programs. The switch left the senders' rules as they were, so some of that may be senders that wait for a holder who never serves.

Serving was therefore not deleted in stage 1. The next thing to try is a steward for the few hot columns alone, asked for at once, with visits for the rest. Using stewards for every column took the median from 0.03 to 0.68 ms in an earlier trial.

[Stage 2](no-offers.md) tried that, and found a better way.
