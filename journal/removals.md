# Closing the removals that no test noticed

The commit path is about to be rewritten, and the tests would not have noticed one in five of the protocol's steps going missing. [The last count](long-runs-format-3.md#the-removal-tests) had 136, and
the code had gained more since. Most were in the columns and the catalogue.

## Before and after

*Before* is commit 14f19d13, by its record of catchers, which was partly out of date: see below. Other work added and moved removals in between. *Unnoticed* means that no catcher and no argument is recorded.

| Code | Before: all | Unnoticed | After: all | By a search or script | By `tests/discipline` | Argued for | Unnoticed |
|---|---:|---:|---:|---:|---:|---:|---:|
| `fabric` | 9 | 0 | 9 | 9 | 0 | 0 | 0 |
| `region` | 18 | 1 | 18 | 16 | 0 | 1 | 1 |
| `membership` | 64 | 12 | 64 | 43 | 3 | 5 | 13 |
| `lock` | 221 | 30 | 228 | 180 | 16 | 0 | 32 |
| `reclaim` | 28 | 16 | 30 | 11 | 2 | 0 | 17 |
| `table` | 40 | 17 | 42 | 29 | 9 | 0 | 4 |
| `catalogue` | 94 | 40 | 101 | 57 | 34 | 2 | 8 |
| `column` | 78 | 37 | 78 | 49 | 20 | 6 | 3 |
| `raw` | 23 | 10 | 23 | 18 | 4 | 1 | 0 |
| `offer` | 53 | 8 | 53 | 44 | 9 | 0 | 0 |
| `submit` | 45 | 16 | 48 | 26 | 16 | 2 | 4 |
| Named steps | 70 | 0 | 70 | 69 | 0 | 0 | 1 |
| All | 743 | 187 | 764 | 551 | 113 | 17 | 83 |

No survivor showed a bug in the product.

## The method

Most survivors were an invalidation, a fence or a flush. A search shows their harm only if a line is still in a small cache, and a second peer has changed it, and the stale value matters. There were three ways to go on.

| Option | Result |
|---|---|
| A script for each step | About ten lines a step, each tied to code that is about to change. Kept for the steps that no rule describes, in `tests/column/needed_steps_test.cpp` and `seat_counts_test.cpp` |
| A cache that is as stale as it may be, before each call | Not built. Each step still needs a scene in which the stale value gives a wrong answer, and several only cost a retry |
| A monitor that checks the rule itself: each load has its own invalidation and fence, each store its flush and fence, and some kinds of line land before others | Chosen. It needs only that the code runs once. Its first pass, with the first scripts, caught 77 of 105: 61 by the monitor's tests and 16 by the scripts |

The monitor is in `tests/discipline`. Thirteen kinds of call run under it on both the memory's and the network's paths, with the caller killed at every step, and a survivor then reads and repairs everything. All its tests take 11 s of one core.
New code comes under the rules as soon as one of those calls reaches it.

A catch by the monitor is weaker evidence than a search's. It shows that a rule was broken, and not that a promise was. So the tool reports it as `rule`. A few of those tests also assert results, and their catches get the same label.

The library kept the rules almost as first written. It needed three exceptions, each for something that it does on purpose:

- A record in `Phase::writing` commits nothing, so it may share a fence with rows.
- A repair goes over one batch of slots twice. So a slot, once fetched, counts as fresh for good, and the rule is weak for slots.
- Over a network, a sweep goes by its last look at a lock.

## The record of catchers had gone stale

`--recheck` tries only the recorded catcher. Of 619 that were tried, 47 no longer noticed their removal. Many were `swarm --runs 40`: any change of the library moves what a seed does.
Among them were the wait that tells a revoked owner's commit from a real one, on memory, both for a draft and for a transaction. Each now has a script. Five named steps were found again by a later seed or a test of cost,
and the dash's order of reads (I1) now needs seed 153 of the network's swarm, where the first 100 used to do. That one rests on a single search, and wants a script.

Most removals in headers were not tried again, since each recompiles much of the library. The nine in `fabric/access.hpp` held four jobs for minutes with no result.

## The quick loop

`sim.catchers` requires that each recorded catcher exists, and that `scripts/test quick` chooses it after a change to the removal's file. A search counts if `test_search.py` has the same options and at least as many runs.
Four catchers were outside the quick loop. Three got others, and the fourth no longer caught anything, so the list of exceptions is empty. This says nothing of a removal that has no recorded catcher: the slow searches were not tried on those.

Three removals were also made in the source itself. Each time the quick loop chose 2,117 of 2,343 tests, and only a part of those was run.

| Removal | Of the chosen tests |
|---|---|
| `promise.cpp` delivers over a stale line | 8 of the 52 in `tests/discipline` failed |
| `open_domain.cpp` finishes a chore before the new tail is recorded | 1 of the 16 `Needed*` in `tests/column` failed: the erasure wiped the committed row |
| `raw/commit.cpp` writes no redo | `sim.search` failed, in `swarm --runs 100 --mix raw` |

## What failed

- The two fences around a transaction's redo looked redundant, each given the other. But if the second domain meets a full disk, only `write_redo`'s fence gets the first one's redo out of the cache. That one has a test, and the other an argument.
- The first test of `finish_chore` passed without the step. An erasure that was begun and cut short is finished at once, so it never becomes a chore. It takes a `truncate_all` that dies before it moves the head.
- A test of `RingCopy::complete()` passed without the step, probably since the test had its own inline copy. It was dropped.
- The monitor first counted a store that had thrown, and so reported lines left in the cache after a full disk. A store that fails has stored nothing.
- Twice a judge failed with nothing removed and "caught" everything: once for that reason, and once when all of `restore_tests` ran into the limit of processor time. The run with nothing removed refused both, so do not pass `--trust` with a new judge.
- Two removals in `join.cpp` were "caught" by a test of repair lives that has nothing to do with them, and they are not counted.

## Still unnoticed

These met only the judges that were aimed at them, and most of the early exits met none here. Those of the clock's floor and of `skip_to` are new, and met only the monitor, whose simulated memory has no starts. So the whole suite may well catch some.
Of those near the commit path, `finish_redo`, `spill_cut` and the sender's `load` each wait for writes or check for a revocation, and we found neither a scene that needs the wait nor a sound argument against it.

```text
region/cell.cpp unused_tag: ignoring fits(tag) && words_with(line, tag) == 0
membership/hush.cpp ~HushRequest: without write_word(member_.fabric, member_.layout.hush(), 0)
membership/hush.cpp ask: without write_word(member_.fabric, member_.layout.hush(), word_of(member_.layout).encode(request))
membership/hush.cpp ask: without ring_roster_bell(member_.platform, member_.fabric, News::routine)
membership/job_ender.cpp has_ended: without post_doubt(who, fate)
membership/job_ender.cpp post_doubt: without writer.complete()
membership/join.cpp win_life: without fabric.fence()
membership/join.cpp contend: without write_occupant(member->fabric, applicant.layout, seat, me)
membership/join.cpp contend: without post_beat(member->fabric, applicant.layout, seat, {.life = life, .lease = member->lease, .grace = Strain::grace_in_a_crowd(member->lease, applicant.peers_seen), .migrator = applicant.migrator})
membership/last_look.cpp revoke: without ring_roster_bell(platform, member_.fabric)
membership/sightings.cpp keep: without member_.fabric.flush(address, words.size())
membership/sightings.cpp keep: without member_.fabric.complete()
membership/sightings.cpp read_lines: without request_line(member_.fabric, Layout::seat(seat).swept())
membership/sightings.cpp read_lines: without member_.fabric.fence()
lock/census.cpp spent_epochs: without request_sign(fabric, layout.domain(census.index).door())
lock/census.cpp spent_epochs: without fabric.fence()
lock/domain_view.hpp rehearse_slot: without my_slot_.post(fabric(), pack(slot), Cell::Parity::odd)
lock/handover_lock.cpp visit: ignoring !lock(call)
lock/handover_lock.cpp skip_to: without view_.secure_record()
lock/handover_lock.cpp skip_to: without post_own_record(floor, record_.cargo)
lock/handover_lock.cpp skip_to: without view_.complete()
lock/handover_lock.cpp drop_lost_claim: without view_.write_bell(Bell::knock(mine.epoch))
lock/handover_lock.cpp withdraw: ignoring view_.mine().request != attempt_.request
lock/handover_lock.cpp withdraw: without view_.complete()
lock/handover_lock.cpp stays_outside: ignoring !record_.owned
lock/handover_lock.cpp served_by_the_living: stale view_.read_slot(record->seat)
lock/handover_lock.cpp note_stillness: ignoring record_ == still_.record
lock/handover_lock.cpp out_of_patience: ignoring !note_stillness()
lock/handover_lock.cpp wanted: ignoring waiter_in(ringer->seat)
lock/handover_lock.cpp wanted: ignoring rests && !bell.rung()
lock/handover_lock.cpp unlock: without view_.write_bell(Bell::knock(record_.holder_epoch()))
lock/handover_protocol.cpp request_second_look: without request_line(member.fabric, suspect.record.owned ? lines.claim() : lines.door())
lock/handover_protocol.cpp request_second_look: without request_line(member.fabric, lines.record())
lock/lock_table.cpp catch_up: without fabric.fence()
lock/lock_table.cpp try_release: stale read_line(member_.fabric, record_of(*owed.first))
lock/protocol.hpp post_commit: without commit(cargo)
lock/repair.cpp any_slot_accounts_for: without view.fence()
lock/repair.cpp a_hint_accounts_for: ignoring seat == view.me() || seat >= view.member().layout.seats() || std::exchange(asked, seat) == seat
lock/repair.cpp a_hint_accounts_for: ignoring accounts(likely)
lock/repair.cpp a_hint_accounts_for: ignoring (record.owned || record.favours()) && accounts(record.seat)
lock/repair.cpp a_hint_accounts_for: ignoring !record.owned && accounts(view.read_door().seat())
lock/repair.cpp a_hint_accounts_for: ignoring accounts(view.read_claim().seat())
lock/repair.cpp accounted_for: ignoring asks_every_slot(view, record)
lock/repair.cpp ~Repair: ignoring !life_
lock/repair.cpp scan: ignoring !life_
lock/repair.cpp scan: ignoring !pass_all(dead_seats_, pace)
reclaim/baton.cpp held: ignoring member_.roster.live_count() == 1
reclaim/baton.cpp held: ignoring now < turn_ends_
reclaim/clearance.cpp still_held: ignoring now == found.end() || now->index != before.index || now->record != before.record
reclaim/clearance.cpp advance: ignoring !std::exchange(retry_put_off_, true)
reclaim/clearance.cpp leftovers: ignoring !death.leftovers
reclaim/clearance.cpp keep_only: ignoring !death.leftovers
reclaim/fencer.cpp look: without fence(silent_among(others))
reclaim/fencer.cpp fence: without ring_roster_bell(member_.platform, member_.fabric)
reclaim/flag_watch.cpp still_raised: without request_line(fabric, member_.layout.domain(index).slot(seat))
reclaim/flag_watch.cpp still_raised: without fabric.fence()
reclaim/reclaimer.cpp repair: without locks_.protocol().request_second_look(member_, suspects)
reclaim/reclaimer.cpp repair: without locks_.protocol().request_second_look(member_, suspects) #2
reclaim/sweep.cpp left_to_others_until: ignoring out_of_repair_lives(member_, member_.seat) && sweeper_of(member_, member_.seat) != kNoSeat
reclaim/sweep.cpp take_over: ignoring duties_.taken(death.who)
reclaim/sweep.cpp take_over: ignoring overdue.empty()
reclaim/sweep.cpp take_over: ignoring !baton_.held()
reclaim/witness.cpp look: without member_.fabric.complete()
table/open_domain.cpp ask_for_access: without request_line(member.fabric, member.layout.domain(domain).record())
table/seat_counts.cpp write_seat_counts: without fabric.complete()
table/tie.cpp all_decided: without member.fabric.complete()
table/tie.cpp all_decided: without member.fabric.complete() #2
catalogue/clock_floor.cpp read_if_intact: stale read_line(fabric, kClockFloorLine)
catalogue/clock_floor.cpp floor_for: stale read_line(fabric, kClockFloorLine)
catalogue/clock_floor.cpp floor_for: without post_line(fabric, kClockFloorLine, encode(layout, stored))
catalogue/clock_floor.cpp floor_for: without fabric.complete()
catalogue/clock_floor.cpp request_clock_floor: without request_line(locks.member().fabric, kClockFloorLine)
catalogue/clock_floor.cpp check_clock_floor: stale read_line(fabric, kClockFloorLine)
catalogue/clock_floor.cpp post_no_clock_floor: without post_line(fabric, kClockFloorLine, {})
catalogue/erase.cpp next_written: without request_line(fabric, within.begin - within.begin % kLineBytes)
column/finish.cpp finish_redo: without ring.fabric.complete()
column/ring_copy.hpp complete: without ring_.fabric.complete()
column/spilled_cuts.cpp spill_cut: without ring.fabric.complete()
submit/paths/exchange.cpp close: without tenure_->member->fabric.complete()
submit/paths/mailbox_sender.cpp request: without record_of(member, *column).request(member.fabric)
submit/paths/mailbox_sender.cpp load: without member.fabric.complete()
submit/paths/own_commit.cpp store_run: without owner.ring.publish(owner.tail(), at)
a caller that was turned away claims unseen
```
