#include "restore/margins.hpp"

#include "column/gaps.hpp"

namespace fablock::detail {
namespace {

static_assert(restore_margin(0) + 1 >= kLeastRestoredEpoch);
constexpr std::uint64_t kLeastMargin = std::uint64_t{1} << 32;

Position jump_after(Position position) { return (position / kGapGrid + 2) * kGapGrid; }

// How many restores can have been made before that epoch was granted.
std::uint64_t restores_below(Epoch epoch) {
  std::uint64_t restores = 0;
  for (Epoch floor = 0; restore_margin(floor) >= kLeastMargin && (floor += restore_margin(floor)) <= epoch;)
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
  const Epoch margin = restore_margin(highest.epoch);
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
