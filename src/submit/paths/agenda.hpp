// On memory: the columns that wait for their next brief try.
//
// Second tries take turns with first ones. Behind them all, the columns that are hardest to get, which have
// the most rows, would wait longest.
#pragma once

#include <deque>
#include <queue>

#include "submit/column_state.hpp"

namespace fablock::detail {

class Agenda {
 public:
  void add(ColumnState& column, Time due) {
    if (column.tries.count != 0) return retries_.emplace(due, &column);
    first_tries_.emplace_back(due, &column);
  }

  Time next_due() const { return std::min(first_try_due(), retry_due()); }

  // Null if none is due.
  ColumnState* take(Time now) {
    if (next_due() > now) return nullptr;
    retried_ = retry_due() <= now && (!retried_ || first_try_due() > now);
    ColumnState* const column = retried_ ? retries_.top().second : first_tries_.front().second;
    retried_ ? retries_.pop() : first_tries_.pop_front();
    return column;
  }

 private:
  using Entry = std::pair<Time, ColumnState*>;
  // Addresses would break ties differently in each run of a simulation.
  struct Later {
    bool operator()(const Entry& one, const Entry& other) const {
      return one.first != other.first ? one.first > other.first
                                      : one.second->entry().index > other.second->entry().index;
    }
  };

  Time first_try_due() const { return first_tries_.empty() ? kNever : first_tries_.front().first; }
  Time retry_due() const { return retries_.empty() ? kNever : retries_.top().first; }

  std::deque<Entry> first_tries_;
  std::priority_queue<Entry, std::vector<Entry>, Later> retries_;
  bool retried_ = false;
};

}  // namespace fablock::detail
