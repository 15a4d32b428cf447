#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <span>
#include <vector>

namespace fablock::bench {

// Visits each item once, on up to so many threads, the caller's among them. The others have ended when it
// returns, and it throws what any of them threw.
inline void in_parallel(std::size_t threads, std::span<const std::uint32_t> items,
                        const std::function<void(std::uint32_t)>& visit) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t place = next++; place < items.size(); place = next++) visit(items[place]);
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min(threads, items.size())) {
    helpers.push_back(std::async(std::launch::async, work));
  }
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

}  // namespace fablock::bench
