// The repairers' flags that have stood in the way of a life's callers, until its sweep has seen to them. Any
// thread may use it.
#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "region/layout.hpp"

namespace fablock::detail {

class MetFlags {
 public:
  using Flag = std::pair<DomainIndex, Seat>;

  // False if it is there already.
  bool add(Flag flag) {
    const std::lock_guard lock(mutex_);
    return flags_.insert(flag).second;
  }
  void remove(Flag flag) {
    const std::lock_guard lock(mutex_);
    flags_.erase(flag);
  }
  std::vector<Flag> all() {
    const std::lock_guard lock(mutex_);
    return {flags_.begin(), flags_.end()};
  }

 private:
  std::mutex mutex_;
  std::set<Flag> flags_;
};

}  // namespace fablock::detail
