#include "platform/courtesy.hpp"

#include <bit>

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSomebodyRan = 2us;
constexpr Duration kShareFor = 2ms;
constexpr Duration kTimeSlice = 1ms;
constexpr int kSlowYieldsOfAStranger = 3;        // One or two may be just hiccups of the machine.
constexpr Duration kTurnBesideStranger = 300us;  // Well short of a slice, which could end inside a lock.
constexpr Duration kMeekFor = 50ms;

}  // namespace

void Courtesy::yield() {
  const Time before = platform_.now();
  platform_.yield();
  const Time after = platform_.now();
  last_yield_ = after;
  slow_yields_ = static_cast<std::uint16_t>(slow_yields_ << 1U | (after - before >= kTimeSlice ? 1U : 0U));
  if (after - before >= kSomebodyRan) share_until_ = after + kShareFor;
}

void Courtesy::sleep_until(Time time) {
  meek_until_ = time + kMeekFor;
  platform_.sleep_until(time);
}

// While queues stall, a peer beside a stranger takes only one turn in each slice, so that they can empty.
void Courtesy::after_unlock() {
  const Time now = platform_.now();
  const bool turn_is_over = now < meek_until_.load() || now - last_yield_.load() > kTurnBesideStranger;
  if (beside_stranger() ? turn_is_over : now < share_until_.load()) yield();
}

bool Courtesy::beside_stranger() const {
  return std::popcount(slow_yields_.load()) >= kSlowYieldsOfAStranger;
}

}  // namespace fablock::detail
