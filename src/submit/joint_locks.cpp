#include "submit/joint_locks.hpp"

#include <algorithm>
#include <numeric>

#include "fablock/submit.hpp"

namespace fablock::detail {
namespace {

// A free lock takes fewer, even if it has to come from a steward.
constexpr int kAccessesOfPatience = 32;

}  // namespace

JointLocks::JointLocks(std::vector<Domain> domains)
    : domains_(std::move(domains)),
      peer_(Access::open(domains_.front())->peer()),
      patience_(std::max(Interruption::kPeriod, kAccessesOfPatience * peer_.pool().costs().access)) {}

Result<std::vector<Guard>> JointLocks::take(const Lock& lock) {
  return obstacle_ ? take_obstacle_first(*obstacle_, lock) : take_in_order(lock);
}

Result<std::vector<Guard>> JointLocks::take_in_order(const Lock& lock) {
  std::size_t taken = 0, taken_before = 0;
  Time waiting_since = peer_.platform().now();
  const Interruption giving_way([&] {
    const Time now = peer_.platform().now();
    if (std::exchange(taken_before, taken) != taken) waiting_since = now;
    if (taken == 0 || taken == domains_.size() || now - waiting_since < patience_) return false;
    std::vector<std::size_t> order(domains_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](std::size_t i) { return Access::open(domains_[i])->entry().index; });
    obstacle_ = order[taken];
    return true;
  });
  return lock(domains_, kCloseTimeout, &taken);
}

// This is out of order, so at first the other columns get only a try each. No try gets past a queue, so from
// then on the task queues for them while its patience lasts.
Result<std::vector<Guard>> JointLocks::take_obstacle_first(std::size_t obstacle, const Lock& lock) {
  Result<std::vector<Guard>> first = lock(std::span(domains_).subspan(obstacle, 1), kCloseTimeout, nullptr);
  if (!first) return first;
  obstacle_.reset();
  patience_ = std::min<Duration>(2 * patience_, kCloseTimeout);

  const auto place = static_cast<std::ptrdiff_t>(obstacle);
  std::vector<Domain> others = domains_;
  others.erase(others.begin() + place);
  const Duration wait = std::exchange(has_tried_, true) ? patience_ : Duration::zero();
  Result<std::vector<Guard>> guards = lock(others, wait, nullptr);
  if (!guards) return guards;
  if (&Access::holding(guards->front())->tenure() != &Access::holding(first->front())->tenure())
    return Error(Errc::timeout, "this peer began a new life while it took the locks");
  guards->insert(guards->begin() + place, std::move(first->front()));
  return guards;
}

}  // namespace fablock::detail
