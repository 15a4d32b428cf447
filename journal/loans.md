# The office queues for a column, and lends it

## The problem

An office took only a free column. So lockers that left no gap kept it out, and [its senders then queued for the lock](no-fall-back.md) after up to 5 s, which kept it out for longer.
The mixed load collapsed on 44 machines at 1 M rows a second. It did so on one crowded machine too, with 20 peers, 1,024 columns and 30,000 rows a second: the rows' p99 was 12.9 s, and that of `lock` 3.8.

## What was built

[The protocol](../docs/protocol.md#loans) has the steps. The figures are p99s in ms from the simulator, with 62 senders, 8 appenders and 4 lockers on one column, and a round trip and a sync of 2 ms each. The loads are open loops, with 60 appends a second and holds of 5 ms.
`bench/alternatives/loans-trials.patch` has the programs.

| Design | Holds a second | `submit` | `append` | `lock` |
|---|---|---|---|---|
| Format 5, three seeds | 8 | 2,371-3,277 | 1,103-2,052 | 476-1,205 |
| | 40 | 5,720-6,188 | 1,733-2,171 | 5,348-5,852 |
| No fall-back, and no loans | 8 | 120-240 | 126-229 | 84-218 |
| | 40 | 604-1,448 | 1,063-4,019 | 251-429 |
| The first trial: the office grants, and rows bounce | 8 | 60-65 | 59-66 | 108-164 |
| | 40 | 107-142 | 165-239 | 3,876-4,467 |
| The same, but it queues 100 ms later behind several lockers | 40 | | 376-1,293 | 630-3,491 |
| **Chosen,** one seed | 8 | 56 | 63 | 59 |
| Three seeds | 40 | 98-107 | 127-214 | 207-369 |

These steps led there, at 40 holds a second. The first has two seeds of 6 s, the second one of 3 s, and the last is the row above.

| Step | p99 of `lock` |
|---|---|
| Loans, a patient office, and parcels that wait for about 50 ms | 2,792 and 4,131 |
| Waiters do not doze among loans, and a peer does not dash unseen after one | 991 |
| Parcels wait 50 ms for each holder, and 100 in all | 207-369 |

The patient office was not timed by itself.

## The choices

**Parcels wait, and do not bounce.** The first trial's turn waited up to 50 ms for bounced senders, and that alone capped a column at 20 loans a second. A parcel that waits makes the turn one pass: 5 ms in the trace, where it had been 54. The price is that the parcel's other columns wait too. So the wait is limited to about twice what a bounce costs, and a column whose last absence was long gets none.
With fewer than 16 senders nothing waits. A test caught an unrelated append taking 16 round trips there, and a few senders are soon back anyway.

**The office names a borrower, and does not grant.** A grant would save the borrower one round trip, of about eight in a loan. But the office has no roster. It could grant to a life that has been swept, which leaves a held and dirty column that no sweep will visit, and its death could tear the grant. A lent record is free, so the office just takes it back, and safety rests on the splitter as before. `loans-by-grant.patch` has the other design.

**Who is next.** Promise 5 counts the office's turns, and has room for just one more grant than the other peers. So every other turn must take the place of an idle seat. `spec/turns.pml` refutes a turn after every locker, and a turn at the start of every round.
The first design gave the office the first idle seat, which is best for rows but makes every locker pay for a turn. Now the office takes the borrower's place in the round, and if several wait it lets the lap finish. An `append` keeps its bound, since a lap has at most N grants.

**On memory a release does not always read the office's slot.** It would be a fifth more accesses in every hand-over. So an office that queues in the middle of a round is seen only at the next, and may be passed by 2N.

## Rows for several columns

With loans alone the mixed load still collapsed, on one machine and on 44. A trace showed why: a row for four columns took the hottest first, and held it for 200 to 400 ms while it borrowed the others.
This is the simulator again, with 32 senders, 20 such rows and 5 locks of the hottest a second, and the large load's shares for the 16 hottest columns. Each figure is a p99 in ms, from one run of 5 s.

| Way | Round trip of 2 ms: rows, joint rows, `lock` | Of 6 ms |
|---|---|---|
| In order of index | 477, 1,231, 719 | 4,562, 5,504, 4,330 |
| Ask for all at once | 252, 640, 470 | 3,195, 4,131, 4,184 |
| The busiest last | 153, 532, 76 | 1,240, 3,986, 472 |
| Both, but do not ask for the last | 136, 260, 54 | 896, 3,162, 360 |
| **Both** | 135, 232, 49 | 649, 2,336, 246 |

"Busiest" means the most bytes ever, which is wrong once the hot set has moved. Then the order is no worse than that of the indices, but it may cross a `lock_all`, and the task then gives way after its patience.
The fault search found what crossing costs. Among 16 peers with four small columns, tasks and callers of `append_all` met in a circle every 40 ms, and a call took over a second. So the order now changes only for a column that has had over 1 MiB, and that a steward has or awaits. Dense rows for several such columns, beside `append_all`, would still meet that often.
Ranking by powers of two lost: columns that grow alike cross each step at different moments, so tasks disagreed.
A patience of three or five times a bounce, and not two, changed the rows' p99 by under a fifth either way, and raised the median.

## What went wrong

- **A borrower waited for itself.** Its unlock waits for the rows that its process has sent under the guard, and those waited at the steward for that unlock. The 44 machines showed it as 11,733 waits of an unlock. Such parcels now bounce at once, and a test's hold fell from 41 ms to 18. The first fix bounced every borrower's parcels, and those senders then missed a turn.
- **Borrowers slept.** A waiter judged its turn by the seats ahead of it, and a loan skips them all. Loans lasted 40 to 80 ms for a hold of 5.
- **Every sender of 1,000 held columns went on an errand** after 250 ms, each with a task. Errands for stillness are now spaced out over the whole office.
- [A dead steward's successor skipped its borrower](bugs/successor-skips-borrower.md), which broke promise 5.
- **The office queued for whichever stamp the record showed.** A growth shows another until its release, which then did not hand the column back. The search's count of the grants past a lender found that in four mixes. The steward now says which stamp it wants.
- [Short terms never sent an errand](bugs/short-terms-send-no-errand.md).
- We expected asking for all of a row's columns to gain nothing, and nearly deleted it. It halves the waits at 2 ms.

## What is checked

| Rule | By |
|---|---|
| L1 | `office.pml` with `LOANS`: up to 12 M states, with a death and either damage or two terms. Three of four removals are caught. `ADOPTION_NAMING_NO_FREE_EPOCH` was not, with one term; the first trial's model caught it. No search has rows together with damage |
| L2, L3 | `turns.pml`, for three peers and unbounded calls, with eight removals. It has no deaths, timeouts or repairs |
| Promise 5 for `lock` | The fault search counts the office's turns as grants |
| Promise 5 for `append` | Only in part. The search counts the grants that pass an office after its loan, until a repair. That a turn then commits the row is checked only by scripted tests |

## What is left

[Quick loans](quick-loans.md) took up this list in stage 3.

- **The mixed load has not been seen to hold on real machines.** A loan and its turn take about eight round trips, and a hold in a process that also sends rows lasts one row's wait longer. With round trips of 15 to 30 ms on full hosts, that gives the hottest column 4 to 8 loans a second by calculation, and the load wants 11.
- On the 44 machines, 100 cold locks and 20 truncations a second collapsed 2 M rows a second by themselves, with these changes in. Rows that a guard of their own process bound left the steward and took locks, ten for each real one. The simulated loads here have one stripe, and did not show it.
- Rows' p99 under the simulated mix is 130 ms at a round trip of 2 ms, where their median is 20. Twice the plain p99 needs shorter loans: the steward could commit rows for several columns of a shard itself, and a loan could reuse the slots that the adoption has read.
- Two seeds beyond CI's end in "timed out too late": `swarm/stewards/1033/3/1000` and `8149/8/1000`. In each a `lock` waited behind an office while a server lost power, and returned after about 300 ms. By reading, the outage added to the old allowances for standing in and for an office's answer. We did not check whether format 5 does the same, and no test shows it yet.
- The holder of a row's last column releases the four one after another.
- An `append` whose deadline is near still queues for the lock, and in a collapse thousands did.
- A column that has been handed back keeps its bell rung, so the next term reads all its slots once.

## Tests that changed

| Test | Change |
|---|---|
| `Lending.AColumnThatIsLockedOftenStaysOutForAWhile` | Deleted with its mechanism |
| `AnothersDomain.IsNoLeftoverIfItsOwnerWasServing` | Deleted with serving. The bit that it set now says that the office is owed a turn |
| `CrowdOfSenders.LockersThatLeaveNoGapDelayRows` | It was an expected failure. It must now keep its limit, and no row may take the lock |
| `CrowdOfSenders.OneSenderGoesToALockThatStandsStill` | It counts the senders that queue, which must be one. It counted their grants, and now the office may come first |
| `OfficeFaults.AHolderThatLeavesAndComesBackDuringATakeKeepsTheColumn` | It first overwrites the claim. Otherwise the office finds the holder by that hint, and never reaches the step under test |
| `ShortcutPastRepair.OfTwoCallersWithNoTimeThatRepairAtOnceOneSucceeds` | Its scene needs at least two repairs, where it needed exactly two. What it asserts is the same |
| The fault search's checker | It also watches a column that was handed back before any take, and counts the grants that pass a lender |
