// The way in where every access counts, as on memory.
#pragma once

#include "lock/contender.hpp"

namespace fablock::detail {

class LocalContender final : public Contender {
 public:
  using Contender::Contender;

 private:
  // It takes the cheapest path that the domain's traffic allows.
  bool arrive() override {
    if (seen_.favours()) {
      const Record left = seen_;  // While it stands, a challenger is under way.
      return splitter_.come_back(seen_, request_) || (look_twice() && enters(seen_ == left));
    }
    splitter_.reset();
    if (board_.batches_are_cheap() && habits_.may_claim_unseen() && !crowded(std::nullopt)) {
      splitter_.claim_unseen(seen_.holder_epoch());
      if (look() && !seen_.owned) return wins();
      splitter_.reset();
      return false;
    }
    return look_twice() && enters(board_.batches_are_cheap() || crowded(seen_.epoch));
  }

  std::optional<Record> fetch() override {
    board_.request_record();
    if (board_.batches_are_cheap()) board_.request_claim();
    board_.fence();
    return board_.try_load_record();
  }

  bool claims() override { return splitter_.wins(seen_, request_, /*look_first=*/true); }
  int claimers_patience() const override { return 4; }

  bool enters(bool look_first) {
    return seen_.owned ? granted() : splitter_.wins(seen_, request_, look_first);
  }

  // Whether to look at the claim before writing it. A moving cursor shows recent waiters that this life never
  // met. `epoch` is the record's, if it has just been read.
  bool crowded(std::optional<Epoch> epoch) const {
    return seen_.cursor != 0 || habits_.crowded(member_, epoch, now());
  }
};

}  // namespace fablock::detail
