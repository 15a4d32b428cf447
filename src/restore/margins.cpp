#include "restore/margins.hpp"

#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

// Nothing says how many grants were lost, so each restore leaves room for 2^40 at first: a month of the
// fastest traffic on one domain. It takes that share of what is left, so the epochs last for over a thousand.
constexpr Epoch kShareOfEpochsLeft = 256;
static_assert(low_bits(kEpochBits) / kShareOfEpochsLeft + 1 >= kLeastRestoredEpoch);
constexpr std::uint64_t kLeastMargin = std::uint64_t{1} << 32;

Epoch margin_after(Epoch epoch) {
  return (low_bits(kEpochBits) - std::min(epoch, low_bits(kEpochBits))) / kShareOfEpochsLeft;
}

Position jump_after(Position position) { return (position / kGapGrid + 2) * kGapGrid; }

// How many restores can have been made before that epoch was granted.
std::uint64_t restores_below(Epoch epoch) {
  std::uint64_t restores = 0;
  for (Epoch floor = 0; margin_after(floor) >= kLeastMargin && (floor += margin_after(floor)) <= epoch;)
    ++restores;
  return restores;
}

// An operator gives only an epoch. The positions went as far as the restores that it takes to get there. They
// are counted from zero, since those restores may have been of copies with lower epochs than this one.
Floors caught_up(const Floors& known, std::optional<Epoch> above) {
  const Epoch highest = std::max(known.epoch, above.value_or(0));
  const std::uint64_t restores = restores_below(highest);
  Position position = known.position;
  for (std::uint64_t made = restores_below(known.epoch); made < restores; ++made)
    position = jump_after(position);
  return {highest, std::max(position, restores * jump_after(0))};
}

Floors checked(const Floors& floors) {
  if (floors.position + kGapGrid > kMaxPosition)
    fail(Errc::exhausted, "the region's positions cannot be raised any further");
  return floors;
}

}  // namespace

Floors past_lost_writes(const Floors& known, std::optional<Epoch> above) {
  const Floors highest = caught_up(known, above);
  const Epoch margin = margin_after(highest.epoch);
  if (margin == 0) fail(Errc::exhausted, "the region's epochs cannot be raised any further");
  if (margin < kLeastMargin && !above) {
    fail(Errc::invalid_argument,
         "the region has few epochs left: give the highest that was granted as --above");
  }
  return checked({highest.epoch + margin + 1, jump_after(highest.position)});
}

Floors past_live_table(const Floors& found, std::optional<Epoch> above) {
  const Floors highest = caught_up({found.epoch + (found.epoch != 0 ? kLeastMargin : 0),
                                    found.position + (found.position != 0 ? kLeastMargin : 0)},
                                   above);
  if (highest.epoch > low_bits(kEpochBits) - kLeastMargin)
    fail(Errc::exhausted, "the region's epochs cannot be raised any further: make a new region");
  return checked(highest);
}

}  // namespace fablock::detail
