#include "reclaim/witness.hpp"

#include "fabric/access.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

// Anyone may overwrite the sign, so it is written again, ever less often.
constexpr Duration kLongestPause = std::chrono::seconds(2);

}  // namespace

std::vector<UnrecordedHold> Witness::holds() const {
  if (member_.holds_ended == member_.holds_begun) return {};
  std::vector<UnrecordedHold> holds = locks_.unrecorded_holds();
  std::erase_if(holds, [&](const UnrecordedHold& hold) { return !part_.has(hold.index); });
  return holds;
}

// Most deaths are swept before its first look.
void Witness::start() {
  pause_ = Tuning(member_.pool.costs()).sweepers_turn() / 2;
  const Time now = member_.platform.now();
  if (due_ < now || due_ > now + pause_) due_ = now + pause_;
}

// A short hold needs no word, and a late one could spoil the next caller's claim.
Time Witness::look() {
  if (member_.platform.now() < due_) return due_;
  due_ = member_.platform.now() + pause_;
  pause_ = std::min(2 * pause_, kLongestPause);
  const std::vector<UnrecordedHold> before = std::exchange(held_before_, holds());
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  bool vouched = false;
  for (const UnrecordedHold& hold : held_before_) {
    const auto known = std::ranges::lower_bound(before, hold.index, {}, &UnrecordedHold::index);
    if (known == before.end() || *known != hold) continue;
    member_.platform.mark("sweep.vouched", hold.index);
    hold.lock->vouch(hold.epoch);
    vouched = true;
  }
  if (vouched) member_.fabric.complete();
  return due_;
}

}  // namespace fablock::detail
