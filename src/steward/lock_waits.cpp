#include "steward/lock_waits.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// A sender whose run has bounced comes again well within this time.
constexpr Duration kUnwantedAfter = 500ms;
constexpr Duration kRemembered = 5s;

}  // namespace

void LockWaits::review(Time now, const std::function<bool(DomainIndex)>& is_back) {
  std::erase_if(waits_, [&](const auto& entry) {
    const auto& [index, wait] = entry;
    const bool is_unwanted = now - wait.last >= kUnwantedAfter;
    if (!is_unwanted && !is_back(index)) return false;
    const Duration length = (is_unwanted ? wait.last : now) - wait.first;
    ended_.add(length);
    note_length(index, length, now);
    return true;
  });
}

void LockWaits::note_length(DomainIndex index, Duration wait, Time now) {
  std::erase_if(worst_, [&](const Worst& other) {
    return now - other.at >= kRemembered || (other.index == index && other.wait <= wait);
  });
  if (std::ranges::count(worst_, index, &Worst::index) != 0) return;
  worst_.insert(std::ranges::upper_bound(worst_, wait, std::greater(), &Worst::wait), {index, wait, now});
  if (worst_.size() > StewardDelays().slowest.size()) worst_.pop_back();
}

void LockWaits::describe(Time now, StewardDelays& delays) {
  for (const auto& [index, wait] : waits_) note_length(index, wait.last - wait.first, now);
  std::erase_if(worst_, [&](const Worst& each) { return now - each.at >= kRemembered; });
  delays.locked_out = ended_;
  delays.slowest = {};
  std::ranges::transform(worst_, delays.slowest.begin(), [](const Worst& each) {
    return SlowColumn{each.index, static_cast<std::uint32_t>(std::min<Duration>(each.wait, 1h) / 1us)};
  });
}

}  // namespace fablock::detail
