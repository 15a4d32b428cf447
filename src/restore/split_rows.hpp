// Finds the rows for several columns that one of them has lost. Each part of such a row names the next, in a
// circle. The part before a lost one finds out in the first round, the one before that in the second, and so
// on.
#pragma once

#include <mutex>
#include <set>

#include "column/ring.hpp"

namespace fablock::detail {

class SplitRows {
 public:
  // For each index, the position after which its column has nothing. Deleted rows are not lost.
  explicit SplitRows(std::vector<Position> tails) : tails_(std::move(tails)) {}

  // Whether the row that ends there has been lost or taken out, as far as earlier rounds know.
  bool is_gone(DomainIndex index, Position end) const {
    return index < tails_.size() && (end > tails_[index] || gone_.contains({index, end}));
  }
  bool lost_rows_last_round(DomainIndex index) const { return news_.contains(index); }

  // Any thread may say so, during a round.
  void add_gone(DomainIndex index, Position end) {
    const std::lock_guard lock(mutex_);
    found_.emplace_back(index, end);
  }

  // False if the last round found nothing new.
  bool next_round() {
    news_.clear();
    for (const auto& row : std::exchange(found_, {})) {
      if (gone_.insert(row).second) news_.insert(row.first);
    }
    return !news_.empty();
  }

 private:
  std::vector<Position> tails_;
  std::set<std::pair<DomainIndex, Position>> gone_;
  std::set<DomainIndex> news_;
  std::mutex mutex_;
  std::vector<std::pair<DomainIndex, Position>> found_;
};

}  // namespace fablock::detail
