#pragma once

#include <algorithm>
#include <list>
#include <mutex>
#include <vector>

namespace fablock::c {

// What calls have taken from the library, and then had no memory to give out. The next call gives it.
template <class Item>
class Untold {
 public:
  // Makes an `Owned` of the oldest such items, or else of those that `take` gives. Its constructor must leave
  // them as they are if it throws.
  template <class Owned, class Take>
  Owned* give(Take&& take) {
    std::unique_lock lock(mutex_);
    std::erase_if(lists_, [](const std::vector<Item>& items) { return items.empty(); });
    if (lists_.empty()) {
      lock.unlock();
      std::list<std::vector<Item>> taken(1);
      taken.front() = take();
      lock.lock();
      lists_.splice(lists_.end(), taken);
    }
    auto* const owned = new Owned(lists_.front());
    lists_.pop_front();
    return owned;
  }

  bool empty() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(lists_, &std::vector<Item>::empty);
  }

  template <class Chosen>
  void forget(Chosen&& chosen) {
    const std::scoped_lock lock(mutex_);
    for (std::vector<Item>& items : lists_) std::erase_if(items, chosen);
  }

 private:
  std::mutex mutex_;
  std::list<std::vector<Item>> lists_;
};

}  // namespace fablock::c
