// The protocol. A domain has a `record` of its owner, a `claim` and a `door` for the splitter, a `bell` that
// waiters ring, and a `slot` for each seat. The record's `cursor` goes round the seats.
//
//   lock    take a new request number, and try the cheapest way in:
//             a favourite, which has had the last few grants, only checks that the claim is still its own
//             over a network, dash: take all the splitter's steps in one round trip, and then see who won
//             otherwise read the record, and if it is free run the splitter
//           loop:  slot = waiting;  ring the bell, once for each holder
//                  r = record
//                  if r names my request, or r is free and I win its splitter: enter
//                  if the column's office has it: ask that to let go, and stand in if it has no live holder
//                  if r has stood still for a while, and no live peer accounts for it: repair
//           at the deadline:  slot = idle;  try once more, with a repair if need be
//           once inside, if the epoch is below the call's floor:  record = owned by me, at the floor
//
//   unlock  if the cursor rests and the bell has rung: clear the bell, and start a round
//           in a round: move the cursor past the next live seat;  the heir is that seat if it waits,
//                       and otherwise whoever rang lately
//           record = owned by the heir;  with none, open the door, and then record = free
//           slot = idle
//
// A peer sits in a `seat`, and one stay there is a `life`. A revoked life can write no more, and is `swept`
// once the survivors have freed all that it held. A holder that is `serving` commits other peers' rows too.
// A comment in [brackets] marks a step that tests/sim/removal takes out, to see that a test notices.
//
// I1  At most one peer enters on each opening of the door. Only the owner or the one repairer opens it, and
//     before it frees the record. The office opens it just after, while its slot still keeps repairers out.
// I2  A holder's slot shows it, from before it enters until its release has landed.
// I3  A withdrawn request is never entered, and a seat's request numbers only grow.
// I4  A death inside a domain stays on record until an owner marks it clean: in the dead life's slot, then in
//     that of the seat's next life, then in the record.
// I5  An announced waiter is ahead of a moving cursor, or the bell is rung. So at most N grants pass it.
// I6  The record has one writer at a time, and its epoch never falls.
// I7  A life belongs to one process.
// I8  A repairer reads the slot of every peer that can lock, or that peer sees the repairer's signs.
// I9  A torn record is replaced only while nobody is inside on the write that it may hide.
#include "lock/handover_lock.hpp"

#include "lock/office/asker.hpp"
#include "lock/repair.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

HandoverLock::HandoverLock(Member& member, DomainIndex index)
    : view_(member, index),
      record_(view_.inherit_slot()),
      turned_away_(view_.tuning().network() && view_.load_door() != Sign::open_door(record_)) {}

// ---- Getting in ----

Visit HandoverLock::visit(const Call& call) {
  const ScopedDeadline bounded(member_.fabric, call.deadline);
  attempt_ = {.request = view_.mine().request + 1, .deadline = call.deadline};
  const Result<bool> entered = attempt([&] {
    if (!lock(call)) return false;
    if (record_.holder_epoch() < call.floor) skip_to(call.floor);
    return true;
  });
  turned_away_ = !entered || !*entered || (attempt_.visit.contended && call.manner != Manner::wait);
  if (!entered || !*entered) {
    const Result<> left = attempt([&] {
      withdraw();
      if (call.manner != Manner::wait) view_.secure_record();
    });
    if (!left) attempt_.visit.record.reset();
    if (!left.is(Errc::timeout)) left.value();
    if (!entered.is(Errc::timeout)) entered.value();
    return attempt_.visit;
  }
  // Or this life's own write could tear against an older one, or a revoked life take its successor's grant.
  view_.secure_record();
  view_.restart_slot_age();
  hold_ = {.since = view_.now()};
  const Epoch epoch = record_.holder_epoch();
  unrecorded_.store(record_.owned ? 0 : epoch, std::memory_order_relaxed);
  streak_ = std::exchange(last_epoch_, epoch) + 1 == epoch ? streak_ + 1 : 1;
  attempt_.visit.record.reset();
  attempt_.visit.grant = Grant{epoch, record_.dirty, record_.cargo};
  return attempt_.visit;
}

bool HandoverLock::lock(const Call& call) {
  require_room();
  if (first_try()) return true;
  attempt_.visit.contended = true;
  attempt_.behind_since = attempt_.visit.since = view_.now();
  if (view_.tuning().network()) note_stillness();  // Or its patience would start two round trips later.
  const bool queues = call.manner != Manner::look;
  for (Pace pace(member_, call);;) {
    if (!queues) drop_lost_claim();
    const bool stranger = attempt_.visit.record && call.is_stranger(*attempt_.visit.record);
    if ((call.manner != Manner::wait && rows_are_taken()) || stranger) {
      if (queues) view_.mark("lock.left_queue");
      return false;
    }
    if (!queues && attempt_.visit.passed >= kGrantsPastALook) return false;
    if (pace.expired()) return queues && last_try(call);

    // One that has to ask must not park.
    const bool announced = queues && announce(pace);
    const bool asks = ask_office(call);
    if (!announced && asks) pace.pause();
    if (!announced && !asks) pace.pause(view_.index(), record_);
    const bool may_enter = poll();
    if (may_enter && try_enter()) return true;
    if (record_.holder_epoch() != pace.epoch()) {
      pace.moved(record_.holder_epoch(), queues ? view_.seats_ahead(record_.cursor) : 0);
      attempt_.behind_since = view_.now();
      if (attempt_.visit.passed != 0 && call.has_another_way && call.has_another_way()) return leave_queue();
    }
    if (may_enter && view_.tuning().waits_outside(view_.now() - attempt_.behind_since)) step_outside();
    if (needs_repair(call.manner)) repair(pace);
  }
}

// It looks once more, since a grant to a request that is withdrawn stops the domain until a repair.
bool HandoverLock::leave_queue() {
  if (poll_twice() && try_enter()) return true;
  view_.mark("lock.left_queue");
  return false;
}

// False unless the office is in the way. The first request goes alone, since a steward is most often there.
bool HandoverLock::ask_office(const Call& call) {
  if (!record_.delegated() && !(view_.met_the_office() && view_.read_office_slot_later()())) return false;
  attempt_.hurried = 0;
  const bool again = attempt_.asking.begun();
  if (!attempt_.asking.due(view_.now(), member_.pool.costs().access) || call.office == nullptr) return true;
  const DomainIndex index = view_.index();
  call.office->request(index);                    // [office-request]
  if (again) call.office->stand_in({&index, 1});  // [office-stand-in]
  return true;
}

// The office leaves its waiters to repair, so after it they need no patience.
bool HandoverLock::needs_repair(Manner manner) {
  if (record_.delegated() || view_.met_the_office()) return false;
  if (record_.let_go() && std::exchange(attempt_.hurried, record_.holder_epoch()) != record_.holder_epoch())
    return attempt_.asking.begun() || stuck();
  if (!out_of_patience(manner)) return false;
  if (view_.record_torn()) say_outside(true);  // [outside]
  return stuck();
}

// The caller hears of that epoch only once the record has it, since a repair goes past nothing else. There
// are two writes, because damage can turn a record back by one if its writer has just died.
void HandoverLock::skip_to(Epoch floor) {
  view_.mark("lock.skipped_to_floor");
  view_.secure_record();
  hold_ = {};
  for (int write = 0; write < 2; ++write) post_own_record(floor, record_.cargo);
  view_.complete();
}

bool HandoverLock::first_try() {
  const Tuning tuning = view_.tuning();
  const Record last = record_;
  if (last.favours() && !tuning.network()) {
    // While that record stands, a challenger is under way.
    return splitter_.come_back(last, attempt_.request) || (poll_twice() && try_enter(record_ == last));
  }
  splitter_.reset();
  if (tuning.network() && !turned_away_) {  // [dash-unseen]
    if (dash()) return true;
    // A holder with no queue behind it has most often gone a round trip later, which spares both a ring.
    const bool lone_holder = !record_.owned && !record_.favours() && !view_.load_bell().rung();
    return lone_holder && !member_.platform.expired(attempt_.deadline) && dash();
  }
  // A moving cursor shows recent waiters, whose claims this one might spoil.
  if (tuning.reads_ahead() && !turned_away_ && last.cursor == 0) {  // [claim-unseen]
    splitter_.claim_unseen(last.holder_epoch());
    if (poll() && !record_.owned) return try_enter();
    splitter_.reset();
    return false;
  }
  if (!poll_twice()) return false;
  const bool busy =
      tuning.is_busy(record_.epoch - last.epoch, view_.now() - hold_.since, member_.roster.live_count());
  return try_enter(tuning.reads_ahead() || record_.cursor != 0 || busy);
}

// Even a call with no time gets a dead holder's domain, and passes on a grant that crossed its withdrawal.
//
// Such calls can spoil each other's claims and repairs. Each gives up only for a rival that it sees after it
// has withdrawn. That rival will look later and no longer see it, so the last of them goes on until it is
// inside.
bool HandoverLock::last_try(const Call& call) {
  const bool had_no_time = call.deadline <= attempt_.visit.since;
  withdraw();
  std::optional<Time> until;
  for (int round = 0;; ++round) {
    if (poll_twice() && try_enter()) return true;
    withdraw();
    if (round == Tuning::kRoundsOfALastTry) break;
    if (ask_office(call)) {
      if (outwait_office(call)) continue;
      break;
    }
    const Duration a_repair = view_.tuning().brief_repair(member_.roster.live_count());
    if (const std::optional<Slot> rival = find_rival()) {
      if (!until) until = view_.now() + view_.tuning().longest_repair(member_.roster.live_count());
      if (had_no_time && rival->repairer() && outwait_repairer(*until)) continue;
      break;
    }
    // If callers with no time all gave way to each other, a crowd of them would never get a repair done.
    // [brief-repair]
    Pace brief(member_, view_.now() + a_repair);
    if (view_.load_record() == record_) repair(brief);
  }
  view_.mark("lock.gave_up");
  return false;
}

// The office is no rival: it lets go of whatever it is asked for. False if that takes too long.
bool HandoverLock::outwait_office(const Call& call) {
  const Time until = attempt_.asking.since() + view_.tuning().longest_lending();
  for (Pace pace(member_, {.deadline = until, .cancel = call.cancel}); pace.pause();) {
    poll();
    if (!ask_office(call)) return true;
  }
  attempt_.visit.kept_by_office = true;
  return false;
}

// Nor is a sweeper a rival: it leaves the domain free. False if a holder is in the way, or the repair lasts.
bool HandoverLock::outwait_repairer(Time until) {
  for (Pace pace(member_, until);;) {
    const Slot slot = view_.read_slot(attempt_.obstacle);
    if (!slot.repairing) return !slot.may_hold(attempt_.obstacle, record_) && !slot.repairer();
    view_.mark("lock.awaited_repair");
    if (!pace.pause()) return false;
  }
}

// False if the record is in the middle of a write, or the caller stays outside. A waiter also asks for the
// slots that it would look at first if it were the heir. They must not be older than the record (I5).
bool HandoverLock::poll() {
  const Tuning tuning = view_.tuning();
  std::optional<Record> record;
  if (tuning.network()) {
    const LateLine line = view_.read_record_later();
    view_.request_door();
    const bool queueing = view_.mine().waiting() && record_.owned;
    attempt_.turns_end = queueing ? view_.request_turns(view_.me() + 1, tuning.slots_with_a_look()) : 0;
    view_.fence();
    record = view_.look_at_record(line());
  } else {
    attempt_.turns_end = 0;
    view_.request_record();
    if (tuning.reads_ahead()) view_.request_claim();
    view_.fence();
    record = view_.try_load_record();
  }
  if (!record) return false;
  see(*record);
  // One that was outside reads again at once (I9). It may be the heir, for whom any pause stops the domain.
  return !view_.record_torn() && !stays_outside() && (!say_outside(false) || poll());  // [whole]
}

void HandoverLock::see(const Record& record) {
  record_ = record;
  require_room();
  if (view_.record_torn()) return;
  if (!attempt_.visit.record) attempt_.first_seen = record.holder_epoch();
  attempt_.visit.record = record;
  attempt_.visit.passed = record.holder_epoch() - attempt_.first_seen;
}

// On the record just seen.
bool HandoverLock::try_enter(bool look_first) {
  if (record_.owned) return record_.seat == view_.me() && record_.request == attempt_.request;  // [granted]
  if (!view_.tuning().network()) return splitter_.wins(record_, attempt_.request, look_first);
  if (splitter_.won(record_)) return splitter_.admits(record_);
  return view_.load_door() == Sign::open_door(record_) && dash();  // [dash-seen]
}

bool HandoverLock::dash() {
  attempt_.turns_end = 0;
  const std::optional<Record> met = splitter_.dash(attempt_.request);
  if (!met) return false;
  see(*met);
  return record_.owned ? try_enter() : splitter_.admits(record_);  // [dash-admitted]
}

// Says "waiting" in the slot, and then rings once for each holder. False if there was nothing new to say.
bool HandoverLock::announce(const Pace& pace) {
  const bool first = !view_.mine().waiting();
  view_.change_slot([&](Slot& slot) {
    slot.request = attempt_.request;
    if (first) slot.queue = Queue::waiting;
    if (!splitter_.won(record_)) slot.entry = Entry::none;  // [loser-unclaims]
  });
  // One ring gives the bound (I5). The others ask for a grant out of turn, which a sleeper would hold up.
  if (!first && (attempt_.rung_for == record_.holder_epoch() || pace.dozing())) return false;
  attempt_.rung_for = record_.holder_epoch();
  view_.write_bell({attempt_.rung_for, {view_.me(), attempt_.request}});
  if (first) {
    view_.complete();
    view_.mark("lock.announced");
  }
  return true;
}

// For a caller that does not announce itself. The winner must hear that its door may have been overwritten.
void HandoverLock::drop_lost_claim() {
  const Slot& mine = view_.mine();
  if (mine.request != attempt_.request || splitter_.won(record_)) return;
  if (mine.entry == Entry::claiming) view_.write_bell(Bell::knock(mine.epoch));
  view_.change_slot([](Slot& slot) { slot.entry = Entry::none; });
}

// After this the request is never granted, or if it is, never entered (I3).
void HandoverLock::withdraw() {
  splitter_.abandon();  // [withdrawal-abandons]
  if (view_.mine().request != attempt_.request) return;
  ++attempt_.request;  // [new-request]
  view_.change_slot([](Slot& slot) {
    slot.queue = Queue::none;
    slot.entry = Entry::none;  // [withdrawal-unclaims]
  });
  view_.complete();
}

// A torn record is mended only once every waiter has said that it is outside (I9). False if nothing changed.
bool HandoverLock::say_outside(bool outside) {
  return view_.mine().waiting() &&
         view_.change_slot([&](Slot& slot) { slot.queue = outside ? Queue::outside : Queue::waiting; });
}

// Or a pause of this peer would keep a record that its holder tears from being mended. A winner of the
// splitter may yet be admitted.
void HandoverLock::step_outside() {
  if (!splitter_.won(record_) && say_outside(true)) attempt_.lost = record_.holder_epoch();
}

bool HandoverLock::stays_outside() const {
  if (view_.mine().queue != Queue::outside) return false;
  if (!record_.owned) return record_.holder_epoch() == attempt_.lost;
  return record_.seat != view_.me() || record_.request != attempt_.request;
}

bool HandoverLock::rows_are_taken() {
  return (attempt_.visit.record && attempt_.visit.record->delegated()) || served_by_the_living();
}

// The record names no life. Unless the seat has an unswept death, it can only be the present one.
bool HandoverLock::served_by_the_living() {
  const std::optional<Record>& record = attempt_.visit.record;
  if (!record || !record->serving() || record->seat == view_.me()) return false;
  const SeatState state = member_.roster.state(record->seat);
  if (!state.live() || !state.needs_sweep()) return state.live();
  const Slot slot = view_.read_slot(record->seat);
  return slot.life == state.life && slot.may_hold(record->seat, *record);
}

// False if the record has just moved.
bool HandoverLock::note_stillness() {
  if (record_ == still_.record) return true;
  still_ = {record_, view_.now(), splitter_.claimed(record_) ? Tuning::kClaimersQuestions : 0};
  return false;
}

// A submitter leaves a dead holder to the sweep, or every one of them would repair at once.
bool HandoverLock::out_of_patience(Manner manner) {
  if (!note_stillness()) return false;
  const Time now = view_.now();
  const bool early = still_.early_questions > 0;
  const bool hasty = manner == Manner::wait || urged_ == record_.holder_epoch();
  const Duration patience = hasty ? view_.patience(record_) : view_.tuning().patience();
  if (now - still_.asked_at < (early ? view_.tuning().claimers_patience() : patience)) return false;
  still_.asked_at = now;
  if (!early) return true;
  --still_.early_questions;
  return view_.read_claim().seat() == view_.me();
}

bool HandoverLock::stuck() { return !find_rival() && view_.load_record() == record_; }

// It may be cut off from this stripe, and not know that it holds the domain.
std::optional<Slot> HandoverLock::find_rival() {
  const std::optional<Slot> rival = accounted_for(view_, record_, attempt_.obstacle);
  if (rival && rival->may_hold(attempt_.obstacle, record_))
    member_.obstacles.add(attempt_.obstacle, member_.layout.stripe_of(view_.index()));
  return rival;
}

bool HandoverLock::repair(Pace& pace) {
  splitter_.abandon();  // [repair-abandons]
  Repair repair(view_, record_, attempt_.obstacle, attempt_.deadline);
  const bool repaired = repair.scan(&pace) && repair.finish() && Repair::confirm(std::array{&repair}) == 1;
  attempt_.obstacle = repair.obstacle();
  return repaired;
}

void HandoverLock::require_room() const {
  if (record_.epoch >= kLastEpoch) fail(Errc::exhausted, "the domain's epochs are used up");
  if (attempt_.request >= low_bits(kRequestBits) - 8)
    fail(Errc::exhausted, "this seat's request numbers for the domain are used up");
}

// ---- Holding ----

void HandoverLock::commit(Cargo cargo) {
  post_commit(cargo);
  view_.complete();
}

void HandoverLock::post_commit(Cargo cargo) { post_own_record(record_.holder_epoch(), cargo); }

void HandoverLock::post_own_record(Epoch epoch, Cargo cargo) {
  unrecorded_.store(0, std::memory_order_relaxed);
  record_.epoch = epoch;
  record_.owned = true;
  record_.biased = hold_.serving;
  record_.seat = view_.me();
  record_.request = view_.mine().request;
  record_.cargo = cargo;
  view_.write_record(record_);
}

// It moves the cursor as a release would, but stops short of a waiter (I5).
bool HandoverLock::wanted() {
  const Bell bell = view_.load_bell();
  if (const std::optional<Heir> ringer = view_.live_ringer(bell)) {
    view_.request_slot(ringer->seat);
    view_.fence();
    if (waiter_in(ringer->seat)) return true;
  }
  const bool rests = cursor_rests();
  if (rests && !bell.rung()) return false;
  splitter_.doubt_door();
  attempt_.turns_end = 0;
  const std::optional<Heir> waiter = take_turns(/*new_round=*/rests);
  if (!waiter) return false;
  record_.cursor = waiter->seat;
  view_.write_bell({record_.holder_epoch(), *waiter});
  return true;
}

// ---- Getting out ----

void HandoverLock::release(const Grant& outcome) {
  // A dash has read the bell, unless a favourite's slot came after.
  const bool dashed = view_.mine().entry == Entry::dashing && !record_.owned && !record_.favours();
  if (!hold_.released) unlock(outcome, dashed && !held_for(view_.tuning().prompt_hold()));  // [prompt]
  view_.complete();
}

void HandoverLock::unlock(const Grant& outcome, bool has_bell) {
  // [outcome]
  Record next{.epoch = outcome.epoch, .seat = view_.me(), .dirty = outcome.dirty, .cargo = outcome.cargo};
  const Seat cursor = record_.cursor;
  std::optional<Heir> heir;
  const Result<> chosen = attempt([&] {
    heir = choose_heir(has_bell);
    if (heir) view_.grant(next, *heir);
  });
  if (chosen.is(Errc::timeout)) {
    // The next try starts where this one did, but the bell may have been cleared (I5).
    record_.cursor = cursor;
    view_.write_bell(Bell::knock(record_.holder_epoch()));
  }
  chosen.value();
  next.cursor = record_.cursor;  // [cursor-moves]
  if (heir) {
    next.epoch += 1;  // [next-epoch]
  } else {
    // The door goes first: once the record is free, this life has no right to open it (I1).
    if (!splitter_.left_door_ready(outcome.epoch)) view_.write_door(Sign::open_door(next));  // [door-first]
    next.biased = splitter_.won_epoch(last_epoch_) && view_.tuning().favours(streak_);
  }
  record_ = next;
  hold_.released = true;
  unrecorded_.store(0, std::memory_order_relaxed);
  revoked_before_rings_ = member_.roster.lives_revoked();
  view_.write_record(next);

  // Only now, since the slot is what keeps repairers out (I2). A claim is for an epoch that is now past.
  view_.change_slot([](Slot& slot) {
    if (slot.waiting() || slot.entry == Entry::dashing) slot.entry = Entry::none;  // [dash-ends]
    slot.queue = Queue::none;
  });
  view_.remember_heir(heir);
}

// The cursor gives the bound, and the bell gives speed.
std::optional<Heir> HandoverLock::choose_heir(bool has_bell) {
  const Tuning tuning = view_.tuning();
  // [turns-ahead]
  if (record_.owned && record_.cursor == view_.me() + 1 && !held_for(tuning.prompt_hold())) {
    if (const auto waiter = move_cursor(attempt_.turns_end)) return waiter;
  }

  const bool rests = cursor_rests();
  std::optional<Bell> bell;
  if (!rests || !has_bell) view_.request_bell();
  if (rests) {
    view_.fence();
    bell = view_.load_bell();
    if (!bell->rung()) return std::nullopt;
  }
  if (const auto waiter = take_turns(/*new_round=*/rests)) return waiter;

  if (!bell) bell = tuning.reads_ahead() ? view_.load_bell() : view_.read_bell();
  if (bell->rung_lately(record_.holder_epoch()) || held_for(tuning.long_hold())) splitter_.doubt_door();
  return answer(*bell);
}

// The cursor rests at 0 until the bell has rung. Then it makes one whole round, at least a seat a release
// (I5).
bool HandoverLock::cursor_rests() {
  if (record_.cursor != 0 && !view_.turn_from(record_.cursor)) record_.cursor = 0;
  return record_.cursor == 0;
}

// Reads the slots at the cursor. Over a network the clearing of the bell travels with these reads, and may be
// late enough to erase the ring of a peer that has joined since the roster was consulted (I5).
std::optional<Heir> HandoverLock::take_turns(bool new_round) {
  if (new_round) view_.write_bell(Bell());
  const std::uint32_t ticket = member_.roster.changed.ticket();
  const Seat end = view_.request_turns(record_.cursor, view_.tuning().cursor_stride());
  view_.fence();
  if (!new_round) return move_cursor(end);
  view_.complete();
  if (!member_.keep_roster_recent()) return take_turns(false);
  return member_.roster.changed.ticket() != ticket ? take_turns(false) : move_cursor(end);  // [joiners]
}

// Takes the cursor to just past the first waiter, or else to `end`. The slots must have been requested.
std::optional<Heir> HandoverLock::move_cursor(Seat end) {
  Seat& cursor = record_.cursor;
  while (cursor < end) {
    const Seat turn = view_.turn_from(cursor).value_or(end);
    cursor = std::min(turn + 1, end);  // [one-turn]
    if (const auto waiter = turn < end ? waiter_in(turn) : std::nullopt) return waiter;
  }
  return std::nullopt;
}

// A grant to a ringer that has gone is safe, but costs a repair. So a ring in doubt is checked against its
// slot. A ring names no life: after a death it may be from a seat's last one, and nobody would follow up the
// grant.
std::optional<Heir> HandoverLock::answer(const Bell& bell) {
  const Epoch epoch = record_.holder_epoch();
  const std::optional<Heir> ringer = bell.rung_lately(epoch) ? view_.live_ringer(bell) : std::nullopt;
  const bool trusted = bell.rung_for(epoch) && !held_for(view_.tuning().long_hold()) &&
                       member_.roster.lives_revoked() == revoked_before_rings_;
  if (!ringer || trusted) return ringer;
  view_.request_slot(ringer->seat);
  view_.fence();
  return waiter_in(ringer->seat);
}

// The slot must have been requested. A damaged one is its own seat's trouble, and must not stop a release.
std::optional<Heir> HandoverLock::waiter_in(Seat seat) {
  const Result<Slot> slot = attempt([&] { return view_.load_slot(seat); });
  if (slot.is(Errc::corrupt) || !slot->waiting()) return std::nullopt;
  const auto dead = attempt([&] {
    return held_for(view_.tuning().long_hold()) ? member_.ask_revoked(seat, slot->life)
                                                : member_.roster.known_revoked(seat, slot->life);
  });
  if (dead && *dead) {
    view_.mark("unlock.skipped_dead_waiter");
    return std::nullopt;
  }
  return Heir{seat, slot->request, slot->life};
}

}  // namespace fablock::detail
