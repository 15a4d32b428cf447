// Reads a large table a batch at a time, on a few threads. A batch costs a fixed number of round trips.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace fablock::inspect {

inline constexpr std::size_t kUsualThreads = 4;  // Looking should not take a host's cores from its peers.

// Calls `visit(first, count)` for ranges that cover 0 to `total`, in any order and some at once.
template <class Visit>
void in_batches(std::size_t total, std::size_t batch, Visit&& visit,
                std::size_t most_threads = kUsualThreads) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t first = next.fetch_add(batch); first < total; first = next.fetch_add(batch)) {
      visit(first, std::min(batch, total - first));
    }
  };
  std::vector<std::future<void>> others;
  for (std::size_t thread = 1; thread < most_threads && thread * batch < total; ++thread) {
    others.push_back(std::async(std::launch::async, work));
  }
  work();
  for (std::future<void>& other : others) other.get();
}

}  // namespace fablock::inspect
