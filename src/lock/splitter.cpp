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
  view_.fence();
  if (!claim_stands()) {
    view_.mark("lock.bias_lost");
    return false;
  }
  won_ = biased.holder_epoch();
  return true;
}

void Splitter::claim_unseen(Epoch guess) {
  claim_ = {guess, view_.me()};
  view_.write_claim(claim_);
  view_.request_door();
  unseen_ = true;
}

bool Splitter::wins(const Record& free, Request request, bool look_first) {
  if (tried_ != free.holder_epoch()) {
    tried_ = free.holder_epoch();
    if (std::exchange(unseen_, false) || claim(free, look_first)) {
      claimed_ = tried_;
      if (view_.load_door() == Sign::open_door(free)) pass_door(free, request);  // [door-open]
    }
  }
  return admits(free);
}

// Not knowing the record, the slot cannot name an epoch, and the door is shut whoever is inside. The record
// is read before that, so that the write which opened the door for it cannot come after (I1).
std::optional<Record> Splitter::dash(Request request, const std::function<void()>& request_more) {
  view_.change_slot([&](Slot& slot) {
    slot.request = request;
    slot.entry = Entry::dashing;
  });
  claim_ = {0, view_.me()};  // The seat alone tells claims apart.
  view_.write_claim(claim_);
  const auto record = view_.read_record_later();  // [record-first]
  const auto door = view_.read_door_later();
  view_.write_door(Sign::blank());  // Open for no record.
  view_.request_claim();
  view_.request_bell();
  request_more();
  view_.fence();

  const std::optional<Record> met = view_.look_at_record(record());
  if (!met || view_.record_torn()) return std::nullopt;
  if (met->lent_to_another(view_.me())) return met;                        // [dash-lent]
  if (met->owned || Sign(door()[0]) != Sign::open_door(*met)) return met;  // [dash-door]
  claimed_ = met->holder_epoch();
  if (view_.load_claim() == claim_) {  // [dash-claim]
    won_ = claimed_;
  } else {
    view_.mark("lock.dash_lost");
  }
  return met;
}

// [ask-favourite]
bool Splitter::admits(const Record& free) { return won(free) && (!free.biased || favourite_stays_out(free)); }

bool Splitter::claim(const Record& free, bool look_first) {
  if (look_first) {
    const Sign other = view_.tuning().reads_ahead() ? view_.load_claim() : view_.read_claim();
    if (other.epoch() > free.epoch) return false;
  }
  claim_ = {free.holder_epoch(), view_.me()};
  view_.write_claim(claim_);
  view_.request_door();
  view_.fence();
  return true;
}

void Splitter::pass_door(const Record& free, Request request) {
  post_claiming(free, request);
  // Shutting the door late lets a close second through it, and then that one wins instead of nobody.
  if (!view_.tuning().reads_ahead()) view_.fence();
  view_.write_door({free.holder_epoch(), view_.me()});
  if (!claim_stands()) return view_.mark("lock.splitter_lost");
  won_ = door_shut_ = free.holder_epoch();
}

bool Splitter::claim_stands() { return view_.read_claim() == claim_; }

void Splitter::post_claiming(const Record& free, Request request) {
  Slot slot = view_.mine();
  slot.inherited = slot.reports_death(free);  // [keep-death]
  slot.request = request;
  slot.entry = Entry::claiming;  // [claiming]
  slot.epoch = free.holder_epoch();
  view_.post_slot(slot);
}

// The peer that the record favours has not come back, and now that the claim is not its own it cannot.
bool Splitter::favourite_stays_out(const Record& biased) {
  if (biased.seat == view_.me()) return !view_.mine().reports_death(biased);
  view_.mark("lock.challenged_bias");
  const Slot favourite = view_.read_slot(biased.seat);
  // [favourite-out]
  if (favourite.may_hold(biased.seat, biased) || favourite.reports_death(biased)) return false;
  return view_.read_record() == biased && !view_.record_torn();  // [still-biased]
}

}  // namespace fablock::detail
