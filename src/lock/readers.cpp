#include "lock/readers.hpp"

#include <algorithm>

#include "lock/census.hpp"
#include "lock/office/drain.hpp"
#include "lock/pace.hpp"
#include "lock/reach.hpp"
#include "membership/seats.hpp"
#include "platform/fail.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {

// A ring turns away every later reader, and if each of those rang too, busy readers would never leave the
// queue. So a reader that is turned away only watches, for as long as the record stays shared and keeps
// moving, and for at most one lap.
std::optional<Record> Readers::enter(const Call& call) {
  Member& member = view_.member();
  Sight sight = try_to_enter(call);
  std::optional<Record> last;
  Epoch first_epoch = 0;
  Time moved_at = view_.now();
  for (Pace pace(member, call); !sight.is_open;) {
    tidy();
    if (sight.record && !sight.record->shared) return std::nullopt;
    if (sight.record && sight.record != last) {
      if (!std::exchange(last, sight.record)) first_epoch = last->epoch;
      if (last->epoch - first_epoch > member.peers()) return std::nullopt;
      moved_at = view_.now();
      pace.moved();
    } else if (sight.is_idle) {
      return std::nullopt;  // Only a holder can clear the bell.
    }
    if (view_.now() - moved_at > view_.tuning().readers_patience(last && last->owned)) return std::nullopt;
    if (!pace.pause()) return std::nullopt;
    sight = look(call);
    if (sight.is_open) sight = try_to_enter(call);
  }
  view_.secure_record();
  ++inside_;
  return sight.record;
}

// A thread that joins its peer's readers passes the same test, or their holds could overlap for ever (S4).
Readers::Sight Readers::try_to_enter(const Call& call) {
  show();  // [reading-first]
  return look(call);
}

// Each hold has a new request number, so that a waiter in a crowd can tell two short ones from one long.
void Readers::show() {
  shown_ = true;
  if (view_.mine().reading) return;
  Slot slot = view_.mine();
  slot.reading = true;
  slot.request = std::min(slot.request + 1, kLastRequest);
  view_.write_slot(slot);
}

// The bell comes first, since a releaser may clear it and then free the record with a moving cursor.
Readers::Sight Readers::look(const Call& call) {
  const LateLine bell = view_.read_bell_later();
  view_.request_record();
  view_.request_door();
  view_.fence();
  const std::optional<Record> record = view_.try_load_record();
  if (!record || view_.record_torn()) return {};
  const bool is_shared = !record->owned && record->shared;                          // [reader-shared]
  const bool is_idle = is_shared && view_.load_door() == Sign::open_door(*record);  // [reader-door]
  const bool is_awaited = Bell(bell()).rung() || record->cursor != 0;               // [reader-bell]
  return {record, is_idle, is_idle && !is_awaited && record->epoch >= call.floor};
}

void Readers::join() {
  ++inside_;
  shown_ = true;
  view_.change_slot([](Slot& slot) { slot.reading = true; });  // [reading-before-release]
}

void Readers::tidy() {
  if (!is_untidy()) return;
  view_.change_slot([](Slot& slot) { slot.reading = false; });
  view_.complete();
  shown_ = false;
}

// A seat that has once been seen without a reader stays so, because the door is shut (S1).
Readers::Wait Readers::outwait(const Call& call) {
  tidy();
  std::vector<Seat> seats = request_every_slot();
  for (Pace pace(view_.member(), call);;) {
    // To ask who is revoked costs as much as a brief hold. So it asks only about the first in its way.
    bool asks = view_.mine().awaits_readers;
    std::erase_if(seats, [&](Seat seat) { return is_gone(seat, asks) || (asks = false); });
    const bool are_own_gone = inside_ == 0;  // [own-readers]
    if (seats.empty() && are_own_gone && has_no_rows_under_way(view_.me(), view_.member().life - 1)) break;
    say_awaiting(true);
    if (!pace.pause()) return Wait::gave_up;
    tidy();
    // It counts on a look to take time, even if only its own seat is left.
    view_.request_slots(seats);
    seats.empty() ? void(view_.read_claim()) : view_.fence();
  }
  tidy();
  if (!view_.mine().awaits_readers) return Wait::met_none;
  say_awaiting(false);  // [writer-again]
  view_.complete();
  return Wait::met_some;
}

// Whoever joins after the roster's bell has been read finds the door shut (I8). Over a network it reads every
// open seat instead, which spares it the round trip to stripe 0.
std::vector<Seat> Readers::request_every_slot() {
  Member& member = view_.member();
  const auto request = [&](std::vector<Seat> seats) {
    std::erase(seats, view_.me());
    view_.request_slots(seats);
    return seats;
  };
  if (!view_.tuning().network()) {
    member.request_roster_bell();
    view_.fence();
    member.answer_roster_bell();  // [readers-who-joined]
    std::vector<Seat> seats = request(member.roster.present_seats());
    view_.fence();
    return seats;
  }
  for (const std::uint32_t stripe = member.layout.stripe_of(view_.index());;) {
    const std::uint32_t open = member.roster.seats();
    std::vector<Seat> seats = request(first_seats(open));
    request_banks(member.fabric, member.layout, stripe);
    view_.fence();
    if (member.learn_open_seats(stripe) <= open) return seats;  // [readers-in-new-banks]
  }
}

// The slot must have been requested. A torn one may hide a reader, and so may a damaged one of a seat in use.
bool Readers::is_gone(Seat seat, bool asks) {
  Member& member = view_.member();
  const Result<Slot> loaded = attempt([&] { return view_.load_slot(seat); });
  if (loaded.is(Errc::corrupt)) {
    member.read_roster();
    if (!member.roster.state(seat).present()) return true;
  }
  const Slot& slot = loaded.value();
  if (!slot.reading && !slot.torn)  // [reader-inside]
    return slot.life == 0 || has_no_rows_under_way(seat, slot.life - 1);
  if (member.roster.known_revoked(seat, slot.life) || (asks && member.ask_revoked(seat, slot.life))) {
    view_.mark("readers.passed_the_dead");
    return has_no_rows_under_way(seat, slot.life);
  }
  if (asks && has_ended_narrow(member, view_.index(), {seat, slot.life})) return true;
  member.obstacles.add(seat, member.layout.stripe_of(view_.index()));
  if (member.in_a_crowd()) member.rivals.add(seat, {view_.index(), slot.request});
  return false;
}

// D5. A row that was bound to a dead reader's guard must not land after the writer's change. The seat's next
// life may have overwritten the slot, so every ended life counts.
bool Readers::has_no_rows_under_way(Seat seat, Life ended) {
  Member& member = view_.member();
  const EndedLives lives{seat, member.roster.state(seat).swept, last_ended(ended)};
  if (lives.swept >= lives.revoked) return true;
  return member.office_drain->are_fenced_rows_final(view_.index(), lives, {});  // [readers-rows]
}

// It may wait for hours, and its death meanwhile should not make the domain dirty (S5).
void Readers::say_awaiting(bool awaiting) {
  if (view_.change_slot([&](Slot& slot) { slot.awaits_readers = awaiting; }) && awaiting)
    view_.mark("readers.awaited");
}

bool is_a_writer_in_the_way(Member& member, DomainIndex index) {
  const Roster& roster = member.roster;
  const Swept swept = [&](Seat seat) { return roster.state(seat).swept; };
  member.keep_roster_recent();
  const Census census =
      take_census(member.fabric, member.layout, {&index, 1}, roster.present_seats(), swept).front();
  const auto writes = [&](const SeatedSlot& at) {
    return !at.slot.for_reading && !at.slot.torn && !roster.known_revoked(at.seat, at.slot.life);
  };
  return census.record.delegated() || std::ranges::any_of(census.holders, writes) ||
         std::ranges::any_of(census.waiters, writes);
}

}  // namespace fablock::detail
