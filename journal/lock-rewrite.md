# What each heuristic of the lock earned

## The problem

The lock had six ways in, four sources of an heir, and three classes for one call. Nobody could read it beside its
pseudocode. Before writing it again we switched off each heuristic in turn (`bench/alternatives/lock-heuristics.patch`).

Figures are p99 waits in µs from the simulator, one seed, in short runs: the last column settles at 11.3 in longer ones.

| Without | Headline | Zipf 1.2 | `overlapped` | 3 M/s | 256 peers, 4 M/s | Verdict |
|---|---|---|---|---|---|---|
| Nothing | 9.60 | 11.9 | 6.72 | 40 | 12.1 | |
| Listening to the bell for an heir | 9.66 | 11.9 | 6.72 | 96 | 11.8 | Deleted |
| The estimate of others' traffic | 9.70 | 11.9 | 6.70 | 44 | 12.3 | Deleted |
| A look at the claim while the cursor moves | 9.73 | 12.4 | 6.67 | 51 | 14.2 | Kept |
| The last claimer's early questions | 9.66 | 11.9 | 6.72 | 50 | 12.6 | Kept |
| The unseen claim | 9.60 | 11.9 | 28 | 40 | 12.1 | Kept |
| Shutting the door late | 9.70 | 13.7 | 6.72 | 58 | 14.3 | Kept |
| Trusting a fresh ring | 9.89 | 13.2 | 6.83 | 325 | 12.9 | Kept |
| The lock as rewritten, two seeds | 9.60–9.73 | 12.0–12.2 | 6.70–6.74 | 86–110 | 11.3–11.6 in 0.15 s | |

Listening was worth the step from 3.0 to 3.6 M/s. But a column that hot is now served by its holder, and listening was a
class of its own with its own argument for safety. The estimate had been made needless by the cursor, which came later.

We did not measure the network's second dash or its reading ahead again. [dash.md](dash.md) has their figures.

## The shape

The two kinds of caller differed in three short functions, so they became branches on `Tuning`, and the whole call is one
loop. A slot's four flags for waiting and entering became two enums. One enum would have been wrong: a waiter also
runs the splitter, so the states are a product.

The folder did not get shorter. The rewrite took out two heuristics and eight files, and visits, serving, repair lives and
the new ways of waiting put more back: 2,324 lines became about 2,600.

## A second try at deleting

We switched off five more, in the simulator, and kept them all. So the folder is still longer than before the rewrite.

| Without | Effect |
|---|---|
| The last claimer's early questions | None on the floors. The `bursts` trace loses 1.4%, which puts it over 5% behind the last release |
| The second dash | Uniform load over a 2 ms network: the median goes from 4.2 to 5.3 ms |
| Reading all slots over a network before a repair | None in short holds. Behind a long one every waiter starts needless repairs |
| The sweep's hints | When 255 of 256 peers die, reclaiming takes 570 ms in place of 73 |
| Leaving dead seats' slots out of a repair | The same case: 600 ms |

The estimate of others' traffic came back, as one comparison. Without it `bursts` had twice the repairs, and a p99 of 15.1 µs where the last release had 13.8.
Listening would take the p99 at 3 M/s from 98-104 µs to 44, but the floor holds without it.
