// The way in where only round trips count, as over a network.
#pragma once

#include "lock/contender.hpp"

namespace fablock::detail {

class RemoteContender final : public Contender {
 public:
  using Contender::Contender;

  Foresight foresight() const override {
    if (seen_.owned) return {.turns_end = seen_.cursor == board_.me() + 1 ? turns_end_ : 0};
    return {.bell = board_.mine().dashing && !seen_.biased};
  }

 private:
  static constexpr int kTurnsAhead = 8;  // How many slots come with each look of a waiter.

  // A holder with no queue behind it has most often gone a round trip later, and a second dash then spares
  // both the cost of a ring.
  bool arrive() override {
    splitter_.reset();
    if (!habits_.may_claim_unseen()) return look_twice() && wins();
    if (dash()) return true;
    const bool lone_holder = !seen_.owned && !seen_.biased && !board_.load_bell().rung();
    return lone_holder && !member_.platform.expired(call_.deadline) && dash();
  }

  // During hand-overs it also asks for the slots that this life would look at first if it were the heir. They
  // must not be older than the record, or a waiter could lose its turn (I5).
  std::optional<Record> fetch() override {
    const LateLine record = board_.read_record_later();
    board_.request_door();
    const bool queueing = board_.mine().waiting && seen_.owned;
    turns_end_ = queueing ? board_.request_turns(board_.me() + 1, kTurnsAhead) : 0;
    board_.fence();
    return board_.look_at_record(record());
  }

  bool claims() override {
    if (splitter_.won(seen_)) return splitter_.admits(seen_);
    return board_.load_door() == Sign::open_door(seen_) && dash();
  }

  // A winner needs only one more round trip to release.
  int claimers_patience() const override { return 2; }

  bool dash() {
    turns_end_ = 0;
    const std::optional<Record> met = splitter_.dash(request_);
    if (!met) return false;
    see(*met);
    return granted() || splitter_.admits(seen_);
  }

  Seat turns_end_ = 0;
};

}  // namespace fablock::detail
