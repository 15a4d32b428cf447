#include "lock/repair.hpp"

#include <algorithm>

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Over a network all the slots cost one round trip, and following the hints to the right one costs four.
bool any_slot_accounts_for(DomainView& view, const Record& record) {
  Roster& roster = view.member().roster;
  std::vector<Seat> seats = roster.present_seats();
  std::erase(seats, view.me());
  view.request_slots(seats);
  view.fence();
  return std::ranges::any_of(seats, [&](Seat seat) {
    const Result<Slot> slot = attempt([&] { return view.load_slot(seat); });
    if (slot.is(Errc::corrupt)) return false;  // That is for a repair to report.
    return (slot->may_hold(seat, record) || slot->repairing) && !roster.ask_revoked(seat, slot->life);
  });
}

}  // namespace

bool accounted_for(DomainView& view, const Record& record, Seat& likely) {
  if (!record.owned && view.tuning().network()) return any_slot_accounts_for(view, record);
  Seat asked = kNoSeat;
  const auto accounts = [&](Seat seat) {
    if (seat == view.me() || seat >= view.member().layout.seats() || std::exchange(asked, seat) == seat)
      return false;
    const Slot slot = view.read_slot(seat);
    if (!slot.may_hold(seat, record) && !slot.repairing) return false;
    likely = seat;
    return !view.member().roster.ask_revoked(seat, slot.life);
  };
  if (accounts(likely)) return true;
  if ((record.owned || record.biased) && accounts(record.seat)) return true;
  if (!record.owned && accounts(view.read_door().seat())) return true;
  return accounts(view.read_claim().seat());
}

Repair::Repair(DomainView& view, const Record& stuck, Company company)
    : view_(view),
      roster_(view.member().roster),
      stuck_(stuck),
      company_(company),
      holder_died_(view.mine().reports_death(stuck)),
      writer_died_(holder_died_) {
  view_.mark("repair.began");
  view_.member().keep_roster_recent();  // Or a joiner would make this start over.
  set_flag(true);
  view_.write_repairers_signs(stuck_.holder_epoch(), /*may_be_free=*/!stuck_.owned);

  seats_ = roster_.present_seats();
  if (stuck_.owned && !std::ranges::binary_search(seats_, stuck_.seat)) {
    seats_.insert(std::ranges::lower_bound(seats_, stuck_.seat), stuck_.seat);
  }
  view_.request_slots(seats_);
  view_.fence();
}

Repair::~Repair() {
  // The only failure is the end of this life, and a revoked life's flag counts for nothing.
  std::ignore = attempt([&] { set_flag(false); });
}

void Repair::set_flag(bool repairing) {
  Slot slot = view_.mine();
  slot.entry = Entry::none;
  slot.repairing = repairing;
  view_.write_slot(slot);
}

bool Repair::scan(Pace* pace) {
  for (const Seat seat : seats_) {
    if (seat == view_.me()) {
      consider(seat, view_.mine());
    } else if (!pass(seat, pace)) {
      obstacle_ = seat;
      return false;
    }
  }
  view_.request_record();
  view_.member().request_roster_bell();
  view_.fence();
  return true;
}

bool Repair::pass(Seat seat, Pace* pace) {
  for (Slot slot = view_.load_slot(seat);; slot = view_.read_slot(seat)) {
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
      view_.mark("repair.found_holder");
      return false;
    }
    if (seat < view_.me() || pace == nullptr) {
      view_.mark("repair.gave_way");
      return false;
    }
    view_.mark("repair.waited_out");
    if (view_.read_record() != stuck_ || !pace->pause()) return false;
  }
}

bool Repair::revoked(Seat seat, Life life) {
  return company_ == kInBatch ? roster_.known_revoked(seat, life) : roster_.ask_revoked(seat, life);
}

// The heir is the first waiter from the cursor on, going round (I5). Seats come in rising order.
void Repair::consider(Seat seat, const Slot& slot) {
  if (!slot.waiting()) return;
  if (!heir_ || (heir_->seat < stuck_.cursor && seat >= stuck_.cursor))
    behind_ = std::exchange(heir_, Heir{seat, slot.request, slot.life});
}

Cargo Repair::cut_short() const {
  if (view_.index() == kCatalogueIndex) return stuck_.cargo;
  return {stuck_.cargo.value | Cargo::kCutShort, stuck_.cargo.stamp};
}

bool Repair::finish() {
  // A dead peer's last write may have landed after the scan read its slot, but not after this read.
  if (view_.load_record() != stuck_) {
    view_.mark("repair.record_moved");
    return false;
  }
  // Anyone who joins after this look will see the flag, the door and the claim (I8).
  view_.member().answer_roster_bell();
  if (!std::ranges::includes(seats_, roster_.present_seats())) {
    view_.mark("repair.missed_joiner");
    return false;
  }
  if (view_.record_torn()) {
    // Damage to a tag looks like a torn write, and would turn the record back a step.
    if (!writer_died_) fail(Errc::corrupt, "the domain's record is torn, and nobody died writing it");
    if (!mend()) return false;
  }

  view_.mark(holder_died_ ? "repair.dead_holder" : "repair.no_holder");
  Record next{.epoch = stuck_.holder_epoch() + 1,
              .seat = view_.me(),
              .dirty = stuck_.dirty || holder_died_,
              .cursor = stuck_.cursor,
              .cargo = stuck_.cargo};
  if (holder_died_) next.cargo = cut_short();
  if (heir_) {
    // The dead holder may have cleared the bell for a round that it never began (I5).
    if (behind_) view_.write_bell({stuck_.holder_epoch(), *behind_});
    view_.grant(next, *heir_);
    next.cursor = heir_->seat + 1;
  } else {
    view_.write_door(Sign::open_door(next));
  }
  view_.write_record(next);
  view_.remember_heir(heir_);
  return true;
}

// A torn record reads as the one before that write. But damage can make a finished write look the same, and
// then somebody may have entered on it. Nothing in memory tells the two apart, so this is safe for both (I9).
bool Repair::mend() {
  // The hidden record may be free, whatever this one says (I1).
  view_.write_repairers_signs(stuck_.holder_epoch(), /*may_be_free=*/true);
  view_.request_slots(seats_);
  view_.fence();
  const bool anyone_inside = std::ranges::any_of(seats_, [&](Seat seat) {
    const Slot slot = view_.load_slot(seat);
    return slot.may_hold_after(stuck_) && !roster_.ask_revoked(seat, slot.life);
  });
  // A holder that has left since has rewritten the record.
  if (anyone_inside || view_.read_record() != stuck_ || !view_.record_torn()) {
    view_.mark("repair.tear_in_doubt");
    return false;
  }
  // The hidden record may be dirty, and its holder's epoch is at most this one's. Granting takes another
  // write, so that damage which hides that grant finds these epochs spent.
  view_.mark("repair.torn_record");
  stuck_ = {.epoch = stuck_.holder_epoch() + 1,
            .seat = view_.me(),
            .dirty = true,
            .cursor = stuck_.cursor,
            .cargo = cut_short()};
  view_.write_record(stuck_);
  return true;
}

}  // namespace fablock::detail
