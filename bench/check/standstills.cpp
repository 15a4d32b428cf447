#include "check/standstills.hpp"

#include <algorithm>

namespace fablock::bench {
namespace {

constexpr std::size_t kKept = 5;

// The first that accounts for half of the time.
std::string_view cause_of(const Standstill& standstill) {
  const Duration half = standstill.length / 2;
  if (standstill.held >= half) return "held";
  if (standstill.heir_absent >= half) return "heir_absent";
  if (standstill.waiter_absent >= half) return "waiter_absent";
  return standstill.faults > 0 ? "faults" : "unknown";
}

}  // namespace

void StandstillCheck::explain(std::span<const Event> calls, Duration since, std::uint32_t faults,
                              Verdict& verdict) const {
  const Event& heir = calls.front();
  Standstill standstill{.domain = heir.domain,
                        .epoch = heir.epoch,
                        .since = since,
                        .length = heir.granted - since,
                        .faults = faults};
  const auto within = [&](Duration time) { return std::clamp(time, Duration{}, standstill.length); };
  if (owner_.clock == heir.clock) standstill.held = within(owner_.ended - since);
  standstill.heir_absent = within(heir.absent);
  for (const Event& waiter : calls.subspan(1)) {
    if (waiter.clock == heir.clock && waiter.called < heir.granted)
      standstill.waiter_absent = std::max(standstill.waiter_absent, within(waiter.absent));
  }
  standstill.cause = cause_of(standstill);

  ++verdict.standstills[standstill.cause];
  std::vector<Standstill>& longest = verdict.longest_standstills;
  longest.insert(std::ranges::upper_bound(longest, standstill.length, std::greater(), &Standstill::length),
                 standstill);
  if (longest.size() > kKept) longest.pop_back();
}

}  // namespace fablock::bench
