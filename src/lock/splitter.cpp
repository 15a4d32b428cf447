#include "lock/splitter.hpp"

#include <utility>

namespace fablock::detail {

void Splitter::reset() {
  unseen_ = false;
  tried_ = claimed_ = door_shut_ = won_ = 0;
}

// Everyone else who tries for the next epoch first overwrites the claim, and later reads this slot.
bool Splitter::come_back(const Record& biased, Request request) {
  const bool claim_is_mine = won_ != 0;  // Not so for a life that has only inherited the seat.
  reset();
  if (!claim_is_mine) return false;
  post_claiming(biased, request);
  board_.fence();
  if (!claim_stands()) {
    board_.mark("lock.bias_lost");
    return false;
  }
  won_ = biased.holder_epoch();
  return true;
}

void Splitter::claim_unseen(Epoch guess) {
  claim_ = {guess, board_.me()};
  board_.write_claim(claim_);
  board_.request_door();
  unseen_ = true;
}

bool Splitter::wins(const Record& free, Request request, bool look_first) {
  if (tried_ != free.holder_epoch()) {
    tried_ = free.holder_epoch();
    if (std::exchange(unseen_, false) || claim(free, look_first)) {
      claimed_ = tried_;
      if (board_.load_door() == Sign::open_door(free)) pass_door(free, request);
    }
  }
  return admits(free);
}

// Not knowing the record, the slot cannot name an epoch, and the door is shut whoever is inside. The record
// is read before that, so that the write which opened the door for it cannot come after (I1).
std::optional<Record> Splitter::dash(Request request) {
  if (Slot slot = board_.mine(); !slot.dashing) {
    slot.request = request;
    slot.dashing = true;
    board_.write_slot(slot);
  }
  claim_ = {0, board_.me()};
  board_.write_claim(claim_);
  const auto record = board_.read_record_later();
  const auto door = board_.read_door_later();
  board_.write_door(Sign::blank());
  board_.request_claim();
  board_.request_bell();
  board_.fence();

  const std::optional<Record> met = board_.look_at_record(record());
  if (!met || board_.record_torn()) return std::nullopt;
  if (met->owned || Sign(door()[0]) != Sign::open_door(*met)) return met;
  claimed_ = met->holder_epoch();
  if (board_.load_claim() == claim_) {
    won_ = claimed_;
  } else {
    board_.mark("lock.dash_lost");
  }
  return met;
}

bool Splitter::admits(const Record& free) { return won(free) && (!free.biased || favourite_stays_out(free)); }

bool Splitter::claim(const Record& free, bool look_first) {
  if (look_first) {
    const Sign other = board_.batches_are_cheap() ? board_.load_claim() : board_.read_claim();
    if (other.epoch() > free.epoch) return false;
  }
  claim_ = {free.holder_epoch(), board_.me()};
  board_.write_claim(claim_);
  board_.request_door();
  board_.fence();
  return true;
}

void Splitter::pass_door(const Record& free, Request request) {
  post_claiming(free, request);
  // Shutting the door late lets a close second through it, and then that one wins instead of nobody.
  if (!board_.batches_are_cheap()) board_.fence();
  board_.write_door({free.holder_epoch(), board_.me()});
  if (!claim_stands()) return board_.mark("lock.splitter_lost");
  won_ = door_shut_ = free.holder_epoch();
}

bool Splitter::claim_stands() { return board_.read_claim() == claim_; }

void Splitter::post_claiming(const Record& free, Request request) {
  Slot slot = board_.mine();
  slot.inherited = slot.reports_death(free);
  slot.request = request;
  slot.claiming = true;
  slot.epoch = free.holder_epoch();
  board_.post_slot(slot);
}

// The peer that the record favours has not come back, and now that the claim is not its own it cannot.
bool Splitter::favourite_stays_out(const Record& biased) {
  if (biased.seat == board_.me()) return !board_.mine().reports_death(biased);
  board_.mark("lock.challenged_bias");
  const Slot favourite = board_.read_slot(biased.seat);
  if (favourite.may_hold(biased.seat, biased) || favourite.reports_death(biased)) return false;
  return board_.read_record() == biased && !board_.record_torn();
}

}  // namespace fablock::detail
