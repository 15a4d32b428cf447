// A repairer shuts rivals out by overwriting the claim. A reader cannot write, so it looks for a dead life
// whose own writes have shut them out, the `last comer`, or for the signs of a repairer that has. Whoever got
// in before that shows in its slot (I2).
#include "lock/dead_holder.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "lock/signs.hpp"
#include "lock/slot.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {
namespace {

struct Inquest {
  Fabric& fabric;
  Pool& pool;
  const Layout layout;
  DomainIndex index;
  const Record& record;
  DomainLines lines = layout.domain(index);

  bool finds_a_death() const {
    // The office may yet open the door of a record that it has let go.
    if (record.delegated() || record.let_go()) return false;
    // A challenger stays out once the favourite's slot has its claim.
    if ((record.owned || record.favours()) && died_alone(record.seat)) return true;
    if (record.owned) return false;
    return died_behind_the_shut_door();
  }

  // Once the door is shut, only the last to claim can still win the splitter, and a repairer never does (I1).
  bool died_behind_the_shut_door() const {
    const LateLine door_line = fabric.read_later(lines.door());
    const Sign claim(read_word(fabric, lines.claim())), door(door_line()[0]);
    const auto is_a_repairers = [](Sign sign, Epoch epoch) {
      return sign == Sign::repair(epoch, sign.seat());
    };
    const bool is_being_repaired =
        is_a_repairers(door, record.holder_epoch()) && is_a_repairers(claim, record.holder_epoch());
    const bool has_a_last_comer = door != Sign::open_door(record) && !is_a_repairers(door, door.epoch()) &&
                                  claim == Sign(claim.epoch(), claim.seat()) && claim.seat() < layout.seats();
    if (!is_being_repaired && !has_a_last_comer) return false;
    fabric.secure(lines.door());
    fabric.secure(lines.claim());
    return is_being_repaired ? only_the_dead_got_in() : died_alone(claim.seat());
  }

  // A revoked life's slot is final only once its revocation has been seen, so it is read again.
  bool only_the_dead_got_in() const {
    const std::vector<Seat> seats = open_seats(fabric, layout, layout.stripe_of(index));
    fetch(seats);
    const auto first =
        std::ranges::find_if(seats, [&](Seat seat) { return slot_of(seat).may_hold(seat, record); });
    return first != seats.end() && died_alone(*first);
  }

  // The record names no life, but the slot does. A later life of the seat overwrites that slot, and then says
  // that the holder died (I4). Under a free record that later life may be the claimer itself.
  bool died_alone(Seat last_comer) const {
    std::vector<Seat> seats{last_comer};
    fetch(seats);
    const Slot seen = slot_of(last_comer);
    fabric.secure(lines.slot(last_comer));
    if (seen.torn || (seen.is_harmless() && seen.may_hold(last_comer, record))) return false;
    if (!seen.may_hold(last_comer, record)) return record.owned && seen.reports_dirty_death(record);
    if (!is_revoked(last_comer, seen.life)) return false;

    // That life may have withdrawn just before its end.
    if (!record.owned) seats = open_seats(fabric, layout, layout.stripe_of(index));
    fetch(seats);
    return std::ranges::all_of(seats, [&](Seat seat) {
      const Slot slot = slot_of(seat);
      if (seat == last_comer) return slot == seen;
      return !slot.may_hold(seat, record) || (!slot.torn && is_revoked(seat, slot.life));
    });
  }

  void fetch(std::span<const Seat> seats) const {
    request_slots(fabric, lines, seats);
    fabric.fence();
  }

  Slot slot_of(Seat seat) const { return load_slot(fabric, layout, index, seat, /*swept=*/0); }

  // Another stripe may have the answer, and is waited for only while it speaks.
  bool is_revoked(Seat seat, Life life) const {
    const ScopedDeadline bounded(fabric, Time{});
    const Result<Life> ended = attempt([&] { return pool.revoked_through(seat); });
    return !ended.is(Errc::timeout) && ended.value() >= life;
  }
};

}  // namespace

bool holder_is_dead(Fabric& fabric, Pool& pool, const Layout& layout, DomainIndex index,
                    const Record& record) {
  const Result<bool> dead = attempt([&] {
    return Inquest{fabric, pool, layout.seen_through(pool.costs()), index, record}.finds_a_death();
  });
  return !dead.is(Errc::corrupt) && !dead.is(Errc::unavailable) && dead.value();
}

}  // namespace fablock::detail
