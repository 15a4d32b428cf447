# A column was taken again for each sender's floor

## The problem, and how we knew

At 4 M rows a second on 44 machines, a run's p99 was mostly its start. In four runs the backlog lasted 6 to 20 s, and the later seconds had p99s of 130 to 300 ms. Stage 2 had blamed cold memory, and stage 3 the hottest stripe.

A steward's trace showed three things that neither explains. It had 10 to 16 MB of parcels waiting, with only one to three passes in flight and half of its core idle. Its rate swung between 22,000 and 150,000 rows in a fifth of a second. And **the count of columns that it held fell,** as from 5,416 to 5,323, though nobody had asked for a lock.

After a change of leader, the first life to join raises the [clock's floor](../docs/concepts.md#after-a-rollback-that-leaves-no-trace). Lives that join together all think that they are first, and each reads its own clock. One run had seven different floors among its 256 senders.
A parcel carries its sender's floor, and a column that is held below it must be let go and taken again. That is several durable writes, and the parcel waits for them with all its other rows. A cold column meets the higher floors one after another, so this went on for the whole run.
Behind a backlog a parcel has hundreds of columns, so nearly every one waited.

## Options

| Option | Verdict |
|---|---|
| **Take a column at the highest floor that any parcel has shown** | Chosen. It is three lines, and a floor never lowers an epoch |
| Treat every held column as too low once a higher floor is seen | One new worker that writes one column would stall all 5,461 of its stripe |
| Round the floor to whole seconds, or take columns some way above it | Either moves the floor away from the clock, and so weakens what it is for |
| Have a joiner adopt a floor that it finds on its second read | It would leave fewer floors, but still several. Not built |

## What it gained

These are all the runs at 4 M rows a second, on the same machines and without [the rule for heavy stripes](slow-leaders.md#the-hottest-stripe). They were not in turn. The later ones also have the stage's changes to loans, which this load does not use.

| | The start's backlog lasted, s | First second's p99, ms | The run's p99, ms | Most stolen from a server, cores |
|---|---|---|---|---|
| Before | 12 | 2,567 | 1,481 | 1.5 |
| | 6 | 1,875 | 253 | 1.1 |
| | The whole run | 3,263 | 5,167 | 1.5 |
| After | 4 | 1,359 | 1,787 | 2.3 |
| | The whole run | 2,559 | 3,968 | 2.3 |
| | 3 | 707 | 248 | 0.5 |

The trace is the better evidence. After the change the count of held columns only rose, and the hottest stripe's queue was empty after 2.2 s, where it had stood at 15 MB. It committed 100,000 to 175,000 rows in each fifth of a second meanwhile.
**The runs' p99s show no gain,** since two of the later three had a stripe with two mirrors on machines that lost over half of their time. The first second still misses its Must of 500 ms: taking 5,461 columns costs a steward about a second.

## Wrong guesses

We first took the falling count for columns that were let go when idle. The arithmetic even fitted: 0.7% of the coldest columns have no row in a given second. But no such rule exists.
Runs with limits had no falling count. We did not find out why.

`SendersFloors.CostAColumnOneTakeHoweverTheyDiffer` is the test. No test was changed.
