#include "lock/torn_record.hpp"

#include <algorithm>

namespace fablock::detail {
namespace {

// An heir writes nothing when it enters, so any waiter may be inside unless it says otherwise.
bool may_hold_later(const Slot& slot, const Record& record) {
  return slot.torn || slot.dashing || (slot.claiming && slot.epoch > record.holder_epoch()) ||
         (slot.waiting && !slot.outside);
}

bool anyone_inside(Board& board, const Record& torn, std::span<const Seat> seats) {
  for (const Seat seat : seats) board.request_slot(seat);
  board.fence();
  return std::ranges::any_of(seats, [&](Seat seat) {
    const Slot slot = board.load_slot(seat);
    return may_hold_later(slot, torn) && !board.member().roster.ask_revoked(seat, slot.life);
  });
}

}  // namespace

std::optional<Record> mend_record(Board& board, const Record& torn, std::span<const Seat> seats) {
  // The hidden record may be free, whatever this one says (I1).
  board.write_repairers_signs(torn.holder_epoch(), /*may_be_free=*/true);
  // A holder that has left since has rewritten the record.
  if (anyone_inside(board, torn, seats) || board.read_record() != torn || !board.record_torn()) {
    board.mark("repair.tear_in_doubt");
    return std::nullopt;
  }
  // The hidden record may be dirty, and its holder's epoch is at most this one's. Granting takes another
  // write, so that damage which hides that grant finds these epochs spent.
  board.mark("repair.torn_record");
  const Record mended{.epoch = torn.holder_epoch() + 1,
                      .seat = board.me(),
                      .dirty = true,
                      .cursor = torn.cursor,
                      .cargo = torn.cargo};
  board.write_record(mended);
  return mended;
}

}  // namespace fablock::detail
