#include "lock/repair.hpp"

#include <algorithm>

#include "lock/torn_record.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Over a network all the slots cost one round trip, and following the hints to the right one costs four.
bool any_slot_accounts_for(Board& board, const Record& record) {
  Roster& roster = board.member().roster;
  std::vector<Seat> seats = roster.present_seats();
  std::erase(seats, board.me());
  board.request_slots(seats);
  board.fence();
  return std::ranges::any_of(seats, [&](Seat seat) {
    const Result<Slot> slot = attempt([&] { return board.load_slot(seat); });
    if (slot.is(Errc::corrupt)) return false;  // That is for a repair to report.
    return (slot->may_hold(seat, record) || slot->repairing) && !roster.ask_revoked(seat, slot->life);
  });
}

}  // namespace

bool accounted_for(Board& board, const Record& record, Seat& likely) {
  if (!record.owned && board.over_network()) return any_slot_accounts_for(board, record);
  Seat asked = kNoSeat;
  const auto accounts = [&](Seat seat) {
    if (seat == board.me() || seat >= board.member().layout.seats() || std::exchange(asked, seat) == seat)
      return false;
    const Slot slot = board.read_slot(seat);
    if (!slot.may_hold(seat, record) && !slot.repairing) return false;
    likely = seat;
    return !board.member().roster.ask_revoked(seat, slot.life);
  };
  if (accounts(likely)) return true;
  if ((record.owned || record.biased) && accounts(record.seat)) return true;
  if (!record.owned && accounts(board.read_door().seat())) return true;
  return accounts(board.read_claim().seat());
}

Repair::Repair(Board& board, const Record& stuck, Company company)
    : board_(board),
      roster_(board.member().roster),
      stuck_(stuck),
      company_(company),
      holder_died_(board.mine().reports_death(stuck)),
      writer_died_(holder_died_) {
  board_.mark("repair.began");
  set_flag(true);
  board_.write_repairers_signs(stuck_.holder_epoch(), /*may_be_free=*/!stuck_.owned);

  seats_ = roster_.present_seats();
  if (stuck_.owned && !std::ranges::binary_search(seats_, stuck_.seat)) {
    seats_.insert(std::ranges::lower_bound(seats_, stuck_.seat), stuck_.seat);
  }
  board_.request_slots(seats_);
  board_.fence();
}

Repair::~Repair() {
  // The only failure is the end of this life, and a revoked life's flag counts for nothing.
  std::ignore = attempt([&] { set_flag(false); });
}

void Repair::set_flag(bool repairing) {
  Slot slot = board_.mine();
  slot.stop_claiming();
  slot.repairing = repairing;
  board_.write_slot(slot);
}

bool Repair::scan(Pace* pace) {
  for (const Seat seat : seats_) {
    if (seat == board_.me()) {
      consider(seat, board_.mine());
    } else if (!pass(seat, pace)) {
      obstacle_ = seat;
      return false;
    }
  }
  board_.request_record();
  board_.fence();
  return true;
}

bool Repair::pass(Seat seat, Pace* pace) {
  for (Slot slot = board_.load_slot(seat);; slot = board_.read_slot(seat)) {
    if (slot.reports_death(stuck_)) holder_died_ = writer_died_ = true;
    // A damaged slot can read as torn, and so as it was before its life entered (I2).
    if (slot.torn && !revoked(seat, slot.life)) return false;
    const bool may_hold = slot.may_hold(seat, stuck_);
    if (!may_hold && !slot.repairing) {
      if (!roster_.known_revoked(seat, slot.life)) consider(seat, slot);
      return true;
    }
    if (revoked(seat, slot.life)) {
      holder_died_ |= may_hold;
      writer_died_ |= !roster_.known_swept(seat, slot.life);
      return true;
    }
    if (may_hold) {
      board_.mark("repair.found_holder");
      return false;
    }
    if (seat < board_.me() || pace == nullptr) {
      board_.mark("repair.gave_way");
      return false;
    }
    board_.mark("repair.waited_out");
    if (board_.read_record() != stuck_ || !pace->pause()) return false;
  }
}

bool Repair::revoked(Seat seat, Life life) {
  return company_ == kInBatch ? roster_.known_revoked(seat, life) : roster_.ask_revoked(seat, life);
}

// The heir is the first waiter from the cursor on, going round (I5). Seats come in rising order.
void Repair::consider(Seat seat, const Slot& slot) {
  if (!slot.waiting) return;
  if (!heir_ || (heir_->seat < stuck_.cursor && seat >= stuck_.cursor))
    behind_ = std::exchange(heir_, Heir{seat, slot.request, slot.life});
}

bool Repair::finish() {
  // A dead peer's last write may have landed after the scan read its slot, but not after this read.
  if (board_.load_record() != stuck_) {
    board_.mark("repair.record_moved");
    return false;
  }
  // Anyone who joins after this look will see the flag, the door and the claim (I8).
  if (!std::ranges::includes(seats_, roster_.present_seats())) {
    board_.mark("repair.missed_joiner");
    return false;
  }
  if (board_.record_torn()) {
    // Damage to a tag looks like a torn write, and would turn the record back a step.
    if (!writer_died_) fail(Errc::corrupt, "the domain's record is torn, and nobody died writing it");
    const std::optional<Record> mended = mend_record(board_, stuck_, seats_);
    if (!mended) return false;
    stuck_ = *mended;
  }

  board_.mark(holder_died_ ? "repair.dead_holder" : "repair.no_holder");
  Record next{.epoch = stuck_.holder_epoch() + 1,
              .seat = board_.me(),
              .dirty = stuck_.dirty || holder_died_,
              .cursor = stuck_.cursor,
              .cargo = stuck_.cargo};
  if (heir_) {
    // The dead holder may have cleared the bell for a round that it never began (I5).
    if (behind_) board_.write_bell({stuck_.holder_epoch(), *behind_});
    board_.secure_slot(heir_->seat);
    next.owned = true;
    next.seat = heir_->seat;
    next.request = heir_->request;
    next.cursor = heir_->seat + 1;
  } else {
    board_.write_door(Sign::open_door(next));
  }
  board_.write_record(next);
  board_.remember_heir(heir_);
  return true;
}

}  // namespace fablock::detail
