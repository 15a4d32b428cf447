// Finds the rows for several columns that one of them has lost. Each part of such a row names the next, in a
// circle. The part before a lost one finds out in the first round, the one before that in the second, and so
// on. A part that is damaged or dropped breaks the circle, so the parts before it can only be in doubt.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "column/ring.hpp"

namespace fablock::detail {

class SplitRows {
 public:
  enum class Fate : std::uint8_t { kept, in_doubt, gone };

  // For each index, where its column has rows. Those before were dropped or deleted, and are not lost.
  explicit SplitRows(std::vector<Bounds> bounds) : bounds_(std::move(bounds)) {}

  // Whether the row that ends there has been lost or taken out, as far as earlier rounds know.
  bool is_gone(DomainIndex index, Position end) const {
    return index < bounds_.size() && (end > bounds_[index].tail || fate_of(index, end) == Fate::gone);
  }
  bool is_in_doubt(DomainIndex index, Position end) const {
    return fate_of(index, end) == Fate::in_doubt || (doubts_drops_ && was_dropped(index, end));
  }
  bool was_dropped(DomainIndex index, Position end) const {
    return index < bounds_.size() && end <= bounds_[index].head;
  }
  bool lost_rows_last_round(DomainIndex index) const { return news_.contains(index); }

  // For once anything is known to be lost, between two rounds. A dropped part may have named a lost one.
  void doubt_drops() { doubts_drops_ = true; }
  bool doubts_drops() const { return doubts_drops_; }

  // Any thread may say so, during a round.
  void add_gone(DomainIndex index, Position end) { add_damage(index, {end - 1, end}, Fate::gone); }
  void add_damage(DomainIndex index, const Bounds& rows, Fate fate) {
    const std::lock_guard lock(mutex_);
    found_.insert({{index, rows.tail}, {rows.head, fate}});
  }

  // False if the last round found nothing new.
  bool next_round() {
    news_.clear();
    for (const auto& stretch : std::exchange(found_, {})) {
      if (known_.insert(stretch).second) news_.insert(stretch.first.first);
    }
    return !news_.empty();
  }

 private:
  struct Stretch {
    Position start;
    Fate fate;
  };
  using Stretches = std::map<std::pair<DomainIndex, Position>, Stretch>;  // By column and end.

  Fate fate_of(DomainIndex index, Position end) const {
    const auto found = known_.lower_bound({index, end});
    const bool covers = found != known_.end() && found->first.first == index && found->second.start < end;
    return covers ? found->second.fate : Fate::kept;
  }

  std::vector<Bounds> bounds_;
  bool doubts_drops_ = false;
  Stretches known_;
  std::set<DomainIndex> news_;
  std::mutex mutex_;
  Stretches found_;
};

}  // namespace fablock::detail
