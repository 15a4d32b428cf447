// A waiter has time to spare, and a holder has none. So a waiter listens to the bell for a peer to hand the
// domain to in its turn, and its release is one read shorter.
#pragma once

#include "lock/board.hpp"

namespace fablock::detail {

// After a hold of this many accesses, a waiter may well have given up or died since it rang.
inline constexpr int kLongHoldInAccesses = 40;

// It is a hint, as the bell is: a grant to a request that has gone costs a repair, never an answer (I3).
class Successor {
 public:
  explicit Successor(Board& board) : board_(board) {}

  // A ringer is still waiting only if every grant since its ring has been seen, and none was its own.
  void follow(const Record& before, const Record& after) {
    const bool next_grant = after.owned && after.epoch == before.holder_epoch() + 1;
    if (!next_grant || (heir_ && heir_->seat == after.seat)) heir_.reset();
  }

  // Before each ring. The first ringer heard is kept, which serves waiters roughly in their order.
  void listen(const Record& record) {
    if (!brisk()) {
      heir_.reset();
    } else if (!heir_ && record.owned && !board_.batches_are_cheap()) {
      heir_ = hear(record);
    }
    rang_at_ = board_.member().platform.now();
  }

  std::optional<Heir> heir() const {
    const bool likely = heir_ && brisk() && !board_.member().roster.known_revoked(heir_->seat, heir_->life);
    return likely ? heir_ : std::nullopt;
  }

 private:
  bool brisk() const { return rang_at_ && !board_.longer_ago(*rang_at_, kLongHoldInAccesses); }

  std::optional<Heir> hear(const Record& record) const {
    const Bell bell = board_.read_bell();
    if (!bell.rung_for(record.epoch) && !bell.rung_for(record.epoch - 1)) return std::nullopt;
    const std::optional<Heir> ringer = board_.live_ringer(bell);
    return ringer && ringer->seat != record.seat ? ringer : std::nullopt;
  }

  Board& board_;
  std::optional<Heir> heir_;
  std::optional<Time> rang_at_;
};

}  // namespace fablock::detail
