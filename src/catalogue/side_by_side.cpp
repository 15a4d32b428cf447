#include "catalogue/side_by_side.hpp"

#include "platform/interruption.hpp"
#include "platform/side_by_side.hpp"

namespace fablock::detail {

void side_by_side(Platform& platform, const Pool& pool, std::size_t count,
                  const std::function<void(std::size_t)>& body, std::size_t most_tasks) {
  if (count == 1 || !pool.costs().network) {
    for (std::size_t i = 0; i < count; ++i) body(i);
    return;
  }
  // A failure stops no other job, since each may have a lock to give back. Tasks share one thread.
  Result<> outcome;
  std::size_t left = count;
  const auto job = [&](std::size_t i) {
    Result<> done = attempt([&] { body(i); });
    if (outcome) outcome = std::move(done);
    if (--left == 0) outcome.value();
  };
  side_by_side(platform, count, kFarOff, job, most_tasks);
}

}  // namespace fablock::detail
