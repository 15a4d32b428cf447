# No offers

## The problem

A row could go five ways, and the system collapsed where they met. Two of them were offering a row to a column's holder, and serving such offers. [Loans](loans.md) also needed serving's bit in the record.
[The first measurement](worth-of-serving.md) showed that `submit` on memory would lose both of its floors without them.

## What went

About 2,300 lines of `src/` went: the exchange, both ends of a mailbox, the spare core, patient turns, and leaving the queue for a holder. `place()` has five inputs, where `choose_way()` had thirteen.
`bench/alternatives/offers.patch` puts it all back, on the commit that added that file.

- `src/offer/` keeps the readers, for old tokens and for `fablock revoke` on a region that has not been migrated.
- The sweep used to wipe a dead sender's rows out of its mailboxes. The migration from format 5 now wipes those that are open, or their rows would outlast an erasure.
  Its first form wiped every ring, which made `Migration.SurvivesAKillAtAnyStep` run out of time, and would have been 8 GB among 256 seats.
- `fablock check` no longer reads the openings and farewells. Nobody would mend them, and their damage can only leave an old token in doubt.
- New regions still reserve the mailboxes' space, because the redo areas and the seats' counts are placed by it.

Serving had a second job that we had underrated: it emptied a lock's queue, so that the office could get in. Eight tests failed from the deletion until the office could queue.

## Winning back the floor

These are p99s in ms of the headline `submit`, on 32 EPYC cores that ran nothing else. A run took 1.5 s after a warm-up of 1, and all held 400,000 a second. The floors are 0.4 idle and 8.3 beside 32 busy programs.
The hypervisor withheld time during the first run of each row.

| What a row does once others have passed it | Idle | Beside busy programs |
|---|---|---|
| After 4 grants a task joins the queue, as before | 7.2, 2.6, 3.9 | 9.6, 7.7 |
| After 4 grants its column goes to a steward, and cold columns keep their locks | 1.5, 1.4, 1.8 | 7.3, 7.4 |
| The same with rounds a tenth as long | 4.6, 5.7, 6.1 | 8.1 |
| After 16 grants a task joins | 0.98, 0.16, 0.19 | |
| After 64 grants | 0.19, 0.15, 0.16 | |
| It never joins | 0.21, 0.20, 0.17 | 7.5, 7.1 |
| After 4 grants the thread that is there joins, for up to 2 ms | 0.21, 0.19, 0.19, and six more of 0.17 to 0.25 | |
| **The same for up to 0.3 ms** | **4.5, 4.9**, and ten of 0.18 to 0.28 | 8.0, 7.6, 7.3 |

We had guessed that a steward for the hot columns was the answer. It triples the median, and a quicker one is worse, probably because its threads then compete with the peers for their cores.
What serving gave was a way out of a convoy. While tasks queue, the lock goes from hand to hand, so nobody who only looks can win, and they all come to queue too. We infer that a task is slow to take its turn, since it shares a core with threads that poll.

We chose the last row because it keeps the bound of four grants, which the fault search checks, and holds a caller up for the shortest time. But it can still tip over, as it did in two of twelve runs.
A bound of 64 grants was the best in every run, has a median of 0.025 ms against 0.032, and never makes `submit` wait. It would let about N + 64 grants pass a submission where N + 4 may now, so it is a change of the rule, and was left for a decision of its own.

## Tests that changed

| Test | Change |
|---|---|
| `Offers.*`, `OffersToAKeptColumn.*`, `OffersOnAFullDisk.*`, `OfferFaults.*`, `DamagedVerdicts.*`, `Mailbox.*`, `NewLives.*`, `Parcels.*`, `SourceOffer.*`, `Doubts.OfferInDoubtSettlesAsCorrupt`, `TiedRows.AreNeverOffered`, `Bystanders.AServingHolderEndsTheGrantThatAnUnlockWaitsFor` | Deleted with the mechanism |
| Two of `DisciplineOfParts`, three of `NeededColumnStepBesideANeighbour`, the monitor's kinds of line for mailboxes, `Visiting.AServedDomainReturnsAtOnce`, and `spec/offer.pml` | The same. They tested the writers |
| `test_second_revoke_misses_offered_row` | The same. With no holder to offer to, it only skipped itself after 30 s |
| The mailbox routes of `Ways` and `PathConformance`, and `Tries` beside a serving peer | The same |
| `Landed/Verdicts.*`, `DeadSendersVerdicts.*`, `UnsealedVerdict.*`, `StaleCache.*` | What they said of a reader is in `old_offers_test.cpp`. Its mailboxes are written by the test, in the stored form. **No saved region of a release has a token of an offer** |
| `DisciplineOfOffers` | Now `DisciplineOfContention`, with the same load. It kills a waiter or a holder, and no longer looks at mailboxes |
| `Visiting.AQueueEndsOnceTheHolderServes` | Now `AHolderIsWantedWhileAVisitQueues`. Three others have a plain holder, and new names |
| `Close.*` | Its peers take two turns, where they went on until one served |
| `Router.*` | Now `Place.*`, without the rows for offers |
| `LeavingTheQueue.AppendAmongShortHoldsIsPassedMoreThanNTimes`, `LateSteward.GuardedAppendToASharedColumnLosesItsTurn` | They were expected failures, and now pass with the same limits |
| The audit's `offers` | It asks for a row that another committed only through servers. On memory a steward comes only under load, and two of four scenarios there had none |
| The checker's rule for visitors | A holder that serves no longer excuses a look |

The fault search keeps its mixes `offers` and `mailboxes`, with their seeds. They are now contended submits, and the second has no stewards.
