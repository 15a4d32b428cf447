#include "lock/waits.hpp"

#include <algorithm>

#include "lock/slot.hpp"

namespace fablock::detail {

bool holder_waits_for(LockTable& locks, DomainIndex wanted, std::span<const DomainIndex> held) {
  Member& member = locks.member();
  const Record record = read_record(member.fabric, member.layout, wanted);
  const std::vector<Seat> seats = record.owned ? std::vector{record.seat} : member.roster.present_seats();
  request_slots(member.fabric, member.layout.domain(wanted), seats);
  for (const DomainIndex index : held) request_slots(member.fabric, member.layout.domain(index), seats);
  member.fabric.fence();
  return std::ranges::any_of(seats, [&](Seat seat) {
    const auto slot_in = [&](DomainIndex index) {
      return load_slot(member.fabric, member.layout, index, seat, member.roster.state(seat).swept);
    };
    // The caller's fellow threads wait at its own gate.
    const auto waits_for = [&](DomainIndex index) {
      return seat == member.seat ? locks.open(index).gate.has_waiters() : slot_in(index).waiting();
    };
    return slot_in(wanted).may_hold(seat, record) && std::ranges::any_of(held, waits_for);
  });
}

}  // namespace fablock::detail
