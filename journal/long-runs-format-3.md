# The long runs of format 3

They shared 32 cores with five builders and three testers, at a load of 60 to 200. So they are far shorter than [those of 0.1](long-runs-0.1.md), and `orders --peers 3` and `steps --second-faults 0` were not run.
[The mirrors' searches](long-runs-mirrors.md) and [the models](model.md) have their own entries.

## The swarms

Each of the nine mixes ran 1,500 seeds at 3dc3d76 (from 100,000) and 600 at d5e1e70 (from 200,000), with 1,000 calls a seed. None broke promises 1 to 3, or lost a row.

| Seeds | What the search said | Cause | What became of it |
|---|---|---|---|
| 6 of `servers` | A timeout came over 270 ms late | The extra second for a stalled disk, or a grace that was paid twice | [The first is fixed](bugs/stalled-disk-outlasts-deadline.md), and [the second is open](bugs/two-stalls-double-the-grace.md) |
| `servers/100769/2` | A reclaim took 482 ms | The checker took the end of a repair life for that of its peer, and timed a hold that was alive | The checker compares lives |
| `leaders/100849/16`, `datasets/100560/3` | A healthy peer was revoked | The search itself had revoked it. The peer heard from one stripe, and finished the revocation under its own cause | That fault excuses the life, through servers only |
| `capacity/200113/3` | Eight tries at an idle domain failed | A connection had died with its server's power. The tries ended 65 ms into the 100 before the next dial, by the timeline | Nothing was changed. The search's calm does not allow for that |

A model that had not made them checked both changes to the checker. It found the second too wide, since it also held on memory, and that was narrowed.

The short swarms of CI earned their keep too: they caught [a word that overwrote a verdict](bugs/dead-senders-shorten-token-horizon.md) within 31 seeds.

## The removal tests

These are of the code at 3dc3d76, which has 712, and all but one were tried. The fixes since then have moved some and added others.

The tool needed mending first. Two of its judges failed with nothing removed, one for time and one for memory, and so would have "caught" anything. A search that died with no output ended the whole pass,
and a test that deadlocked was waited for without end. Judges now have a limit in real time too, and those nearest to a removal's folder go first.

| Code | By a search | By an old test | By a new test | Argued for | Unnoticed | Not tried |
|---|---:|---:|---:|---:|---:|---:|
| `fabric` | 9 | 0 | 0 | 0 | 0 | 0 |
| `region` | 10 | 7 | 0 | 1 | 0 | 0 |
| `membership` | 21 | 22 | 4 | 5 | 0 | 0 |
| `lock` | 101 | 92 | 7 | 0 | 15 | 0 |
| `reclaim` | 3 | 11 | 0 | 0 | 9 | 0 |
| `table` | 5 | 17 | 1 | 0 | 17 | 0 |
| `catalogue` | 24 | 30 | 0 | 0 | 36 | 0 |
| `column` | 27 | 16 | 0 | 0 | 33 | 0 |
| `raw` | 13 | 3 | 0 | 0 | 6 | 1 |
| `offer` | 0 | 21 | 24 | 0 | 6 | 0 |
| `submit` | 3 | 26 | 0 | 0 | 16 | 0 |
| Named steps | 40 | 28 | 0 | 0 | 2 | 0 |
| All | 256 | 273 | 36 | 6 | 140 | 1 |

*Unnoticed* does not mean that the whole suite passes. A removal in the lock, the sweep or the membership met the quick judges and then every simulated test of under 3 s. One elsewhere met three to six judges near its folder, and
not all of those met the other short tests. None met the slow scripts or the deep searches. At about 17 CPU-minutes for each survivor, those did not fit.

None of the survivors that we read showed a fault in the product. They showed holes in the tests:

- Nothing ran the mailboxes' readers against a stale cache. The swarms seldom have one seat read the same verdicts twice. `StaleCache.*` fills a cache with all of the mailboxes first.
- `Chain.ARepairerWhoseFlagDamageHasTurnedBackIsStillAlone` had lost its teeth: a repairer now writes its flag twice, so a slot that is turned back still shows it.
- Twelve steps of the lock and the roster had no short test. They have one in `NeededStep.*`.

Two first tries at those tests passed with their step removed. One read a line that `secure` had just dropped from the cache. The other called an inline function, and so ran the test's own unchanged copy of it.

Two named steps had a catcher at 0.1 and had lost it. Both have one again, and the table counts them as unnoticed still:

- The dash's order of reads (I1) is caught by a slow judge, the network's swarm of three peers, as an epoch that is granted twice.
- The joiner of a new round (I5) needed a new script, which catches two more steps of `take_turns`. The old one held up the releaser's thread, but its clearing of the bell is now sent at once, and so never came after the joiner's ring.
  More seeds did not help. Holding up the link did, but only with the heartbeat stalled too: an unanswered heartbeat makes the releaser distrust its roster anyway. A third peer spoilt it, since the cursor then passes the joiner's seat and reads it.

These are the 136 that are left:

```text
lock/domain_view.hpp rehearse_slot: without my_slot_.post(fabric(), pack(slot), Cell::Parity::odd)
lock/handover_lock.cpp drop_lost_claim: without view_.write_bell(Bell::knock(mine.epoch))
lock/handover_lock.cpp withdraw: without view_.complete()
lock/handover_lock.cpp stays_outside: ignoring !record_.owned
lock/handover_lock.cpp served_by_the_living: stale view_.read_slot(record->seat)
lock/handover_lock.cpp wanted: ignoring waiter_in(ringer->seat)
lock/handover_lock.cpp wanted: ignoring rests && !bell.rung()
lock/lock_table.cpp try_release: stale read_line(member_.fabric, member_.layout.domain(owed.first->index).record())
lock/protocol.hpp post_commit: without commit(cargo)
lock/repair.cpp accounted_for: stale view.read_claim()
lock/repair.cpp ~Repair: ignoring !life_
lock/repair.cpp scan: ignoring !life_
lock/repair.cpp scan: ignoring !pass_all(dead_seats_, pace)
reclaim/baton.cpp held: ignoring member_.roster.live_count() == 1
reclaim/baton.cpp held: ignoring now < turn_ends_
reclaim/fencer.cpp look: without fence(silent_among(others))
reclaim/fencer.cpp fence: without ring_roster_bell(member_.platform, member_.fabric)
reclaim/flag_watch.cpp still_raised: without request_line(fabric, member_.layout.domain(index).slot(seat))
reclaim/flag_watch.cpp still_raised: without fabric.fence()
reclaim/sweep.cpp see_to_deaths: ignoring !std::exchange(retry_put_off_, true)
reclaim/sweep.cpp left_to_others_until: ignoring out_of_repair_lives(member_, member_.seat) && sweeper_of(member_, member_.seat) != kNoSeat
reclaim/witness.cpp look: without member_.fabric.complete()
table/blank.cpp fix_start: stale read_line(member_.fabric, delivery_line(member_.layout, entry_.index))
table/open_domain.cpp keep: without hold.post_commit(with_phase(grant.cargo, Phase::none))
table/open_domain.cpp work_until_wanted: without hold_->request_bell()
table/open_domain.cpp work_until_wanted: without fabric().fence()
table/open_domain.cpp finish_chore: without hold_->post_commit(cargo)
table/scribe.cpp ~Scribe: without write()
table/scribe.cpp write: without write_through(*own_attachment_)
table/scribe.cpp write_through: without write_seat_counts(fabric, member_.layout, place_, member_.seat, counts)
table/seat_counts.cpp read_seat_counts: without fabric.invalidate(place + seat * kSeatCountBytes, kSeatCountBytes)
table/seat_counts.cpp read_seat_counts: without fabric.fence()
table/seat_counts.cpp write_seat_counts: without fabric.flush(address, sizeof counts)
table/seat_counts.cpp write_seat_counts: without fabric.fence()
table/seat_counts.cpp write_seat_counts: without publish()
table/seat_counts.cpp write_seat_counts: without publish() #2
table/seat_counts.cpp write_seat_counts: without fabric.complete()
table/tie.cpp all_decided: without member.fabric.complete()
table/tie.cpp all_decided: without member.fabric.complete() #2
catalogue/create.cpp hear_from_stripes: without request_line(member_.fabric, stripe * layout_.stripe_bytes())
catalogue/create.cpp hear_from_stripes: without member_.fabric.fence()
catalogue/create.cpp open_new_indices: without member_.fabric.fence()
catalogue/create.cpp write: without change.post(state_line(layout_, entry.index))
catalogue/create.cpp write: without member_.fabric.fence()
catalogue/create.cpp write: without change.post(line)
catalogue/create.cpp write: without member_.fabric.fence() #2
catalogue/delete.cpp write: without member.fabric.fence()
catalogue/erase.cpp next_written: without request_line(fabric, within.begin - within.begin % kLineBytes)
catalogue/erase.cpp erase: without fabric.complete()
catalogue/floors.cpp read_floors: without cell(index).request(fabric)
catalogue/floors.cpp read_floors: without fabric.fence()
catalogue/growth.cpp write_state_line: without change.fabric().fence()
catalogue/growth.cpp write_delivery_line: stale read_line(member.fabric, address)
catalogue/growth.cpp write_delivery_line: without write_line(member.fabric, address, line)
catalogue/growth.cpp persist_table: without fabric.complete()
catalogue/growth.cpp grow_domain: without write_delivery_line(member, entry.index, clear_extent_copy)
catalogue/growth.cpp grow_domain: without member.fabric.complete()
catalogue/growth.cpp grow_domain: without write_delivery_line(member, entry.index, [&](Line& line) { put_extent_copy(member.layout, grown, line); })
catalogue/growth.cpp finish_growth: without change.fabric().complete()
catalogue/growth.cpp finish_growth: without change.fabric().fence()
catalogue/growth.cpp finish_growth: without write_state(change, entry, state.moved, /*erasing=*/false)
catalogue/growth.cpp finish_growth: without write_state(change, entry, /*moved=*/false, /*erasing=*/false)
catalogue/look_up.cpp request_entry: without request_line(fabric, state_line(layout, index))
catalogue/offer_space.cpp load_pages: without fabric.secure(address)
catalogue/offer_space.cpp read_pages: without request_line(fabric, address)
catalogue/offer_space.cpp read_pages: without fabric.fence()
catalogue/offer_space.cpp request_reserved: without request_line(fabric, offers_line(layout, stripe))
catalogue/offer_space.cpp reserved_on: without request_reserved(fabric, layout, stripe)
catalogue/offer_space.cpp reserved_on: without fabric.fence()
catalogue/offer_space.cpp offer_spaces: without request_line(fabric, offers_line(layout, stripe))
catalogue/offer_space.cpp offer_spaces: without fabric.fence()
catalogue/rebuild.cpp finish_erasing: without change.fabric().fence()
catalogue/truncation.cpp read_secured: stale read_line(fabric, address)
catalogue/truncation.cpp read_secured: without fabric.secure(address)
catalogue/truncation.cpp finish_truncation: without write_root(fabric, layout, root)
column/cuts.cpp log_cut: without ring.write_head_line(line)
column/cuts.cpp log_cut: without ring.write_head_line(line) #2
column/draft.cpp write_together: without fabric.complete()
column/draft.cpp decide: without holding_of(guard).hold().request_bell()
column/erasure.cpp finish: without ring.write_head_line(line)
column/erasure.cpp finish: without ring.fabric.complete()
column/finish.cpp apply: without post_phase(Phase::redo, redo.bounds.tail)
column/finish.cpp own_redo: without ring.fabric.complete()
column/finish.cpp finish_redo: without ring.fabric.complete()
column/promise.cpp fail_damaged: without decider.fabric.complete()
column/promise.cpp deliver: stale read_line(ring.fabric, address)
column/promise.cpp all_deciders: without ring.fabric.fence()
column/promise.cpp committed_tail: without request_line(ring.fabric, delivery_line(ring.layout, ring.entry.index))
column/record.cpp may_be_under_repair: without fabric.invalidate(lines.slot(0), layout.seats() * kLineBytes)
column/record.cpp may_be_under_repair: without fabric.fence()
column/record.cpp read_undamaged_record: without fabric.secure(address)
column/redo.cpp read_redo: without ring.fabric.invalidate(area.address, image->size())
column/redo.cpp read_redo: without ring.fabric.fence()
column/redo.cpp read_redo: stale read_line(ring.fabric, area.address)
column/redo.cpp standing_redo: stale read_line(ring.fabric, area.address)
column/redo.cpp standing_redo: without ring.fabric.complete()
column/ring.cpp read_secured: without ring.fabric.secure(address)
column/ring_copy.cpp invalidate: without ring_.fabric.invalidate(address, size)
column/ring_copy.hpp flush: without ring_.fabric.flush(address, size)
column/ring_copy.hpp fence: without ring_.fabric.fence()
column/ring_copy.hpp complete: without ring_.fabric.complete()
column/ring_copy.hpp secure: without ring_.fabric.secure(line)
column/scan.cpp require_no_plain_bytes: stale read_line(ring.fabric, delivery_line(ring.layout, ring.entry.index))
column/spilled_cuts.cpp Spill: stale read_line(ring.fabric, start_)
column/spilled_cuts.cpp spill_cut: without ring.fabric.complete()
column/spilled_cuts.cpp read_spilled_cuts: without ring.fabric.invalidate(range.begin, range.end - range.begin)
column/spilled_cuts.cpp read_spilled_cuts: without ring.fabric.fence()
column/truncate.cpp drop: without ring.write_head_line(line)
raw/commit.cpp load_redo_area: without ring.fabric.fence()
raw/commit.cpp write: without fabric.fence()
raw/commit.cpp write_redo: without owner.ring.fabric.fence()
raw/glance.cpp owner_is_revoked: without request_line(ring.fabric, ring.layout.domain(ring.entry.index).slot(record.seat))
raw/glance.cpp owner_is_revoked: without ring.fabric.fence()
raw/plain.cpp read_held: without fabric.secure(base)
offer/drain.cpp drain_and_erase: without member.fabric.fence()
offer/kept_verdicts.cpp read_count: without fabric.secure(start_)
offer/kept_verdicts.cpp keep: without member_.fabric.fence()
offer/kept_verdicts.cpp write_count: without member_.fabric.complete()
offer/outbox.cpp load_verdicts: without fabric.secure(map_.verdicts(holder_) + map_.verdict_index(sender_, 0) * kWordBytes)
offer/ruling.cpp rule_slots: without fabric.fence()
submit/exchange.cpp tidy: without member.fabric.fence()
submit/exchange.cpp close: without tenure_->member->fabric.complete()
submit/job.cpp store_jobs: without owner.ring.publish(owner.tail(), at)
submit/sender.cpp post: without member.fabric.fence()
submit/sender.cpp post: without member.fabric.fence() #2
submit/sender.cpp request: without record_of(member, *column).request(member.fabric)
submit/sender.cpp request: without record_of(member, *offer.column).request(member.fabric)
submit/sender.cpp load: without member.fabric.complete()
submit/sender.cpp close_idle: without openings_->post()
submit/server.cpp commit: without fabric.fence() #2
submit/server.cpp commit: without fabric.fence() #3
submit/server.cpp request: without inbox_.request_parcels()
submit/server.cpp request: without inbox_.request_heads()
submit/server.cpp request: without served.holding->hold().request_bell()
submit/server.cpp close_idle: without inbox_.post_open(false)
submit/visit.cpp release: without member.fabric.fence()
```
