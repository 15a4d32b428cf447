#include "catalogue/side_by_side.hpp"

#include <mutex>

namespace fablock::detail {

void side_by_side(Platform& platform, const Pool& pool, std::size_t count,
                  const std::function<void(std::size_t)>& body) {
  if (count == 1 || !pool.costs().network) {
    for (std::size_t i = 0; i < count; ++i) body(i);
    return;
  }
  constexpr std::size_t kMostTasks = 512;
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  Result<> outcome;
  const auto work = [&] {
    for (std::size_t i = next++; i < count; i = next++) {
      Result<> done = attempt([&] { body(i); });
      const std::lock_guard lock(mutex);
      if (outcome) outcome = std::move(done);
    }
  };
  std::vector<std::unique_ptr<Activity>> tasks;
  while (tasks.size() < std::min(count, kMostTasks)) tasks.push_back(platform.start_task(work));
  tasks.clear();
  outcome.value();
}

}  // namespace fablock::detail
