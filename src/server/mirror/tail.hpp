// The end of a mirror's log, in memory: what it has yet to store or apply, and what another mirror may still
// need.
#pragma once

#include <deque>

#include "server/core/entry.hpp"

namespace fablock::detail::server::mirror {

class Tail {
 public:
  explicit Tail(Position base = {}) : base_(base) {}

  // Just before the first entry that is kept.
  Position base() const { return base_; }
  Position last() const { return position(base_.index + kept_.size()); }
  const Entry& at(Index index) const { return kept_.at(index - base_.index - 1).entry; }
  Position position(Index index) const { return index == base_.index ? base_ : at(index).position; }
  bool has(Position wanted) const {
    return wanted.index >= base_.index && wanted.index <= last().index && position(wanted.index) == wanted;
  }

  // The weight of all entries up to this one, from an arbitrary start.
  std::uint64_t bytes_to(Index index) const {
    return index <= base_.index ? base_bytes_ : kept_.at(index - base_.index - 1).bytes_to;
  }
  std::uint64_t bytes_after(Index index) const { return bytes_to(last().index) - bytes_to(index); }

  // Replaces whatever was there or after it.
  void put(Entry entry) {
    kept_.resize(entry.position.index - base_.index - 1);
    const std::uint64_t bytes = bytes_to(last().index) + entry.payload->capacity() + kOverheadBytes;
    kept_.push_back({std::move(entry), bytes});
  }

  void drop_first() {
    base_ = kept_.front().entry.position;
    base_bytes_ = kept_.front().bytes_to;
    kept_.pop_front();
  }

 private:
  static constexpr std::uint64_t kOverheadBytes = 128;

  struct Kept {
    Entry entry;
    std::uint64_t bytes_to = 0;
  };

  Position base_;
  std::uint64_t base_bytes_ = 0;
  std::deque<Kept> kept_;
};

}  // namespace fablock::detail::server::mirror
