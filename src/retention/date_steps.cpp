#include "retention/date_steps.hpp"

#include "catalogue/change.hpp"

namespace fablock::detail {
namespace {

// Two copies, which are written one after the other.
constexpr std::array kLines{Layout::catalogue(51), Layout::catalogue(52)};
constexpr std::size_t kMostSteps = 3;
// A host's two clocks are not read at the same instant.
constexpr Micros kLeastStep{100};

// Up to the clock's time `until`, the date was ahead of the clock by `offset` at most.
struct DateStep {
  Micros until{}, offset{};

  bool operator==(const DateStep&) const = default;
};

struct StoredSteps {
  std::uint64_t clock_name = 0;
  std::array<DateStep, kMostSteps> steps{};  // In order of time. Those that are not in use are zeros.
};

Micros offset_of(const RegionClock& clock) { return clock.set_at.date - clock.time.likely; }

std::optional<DateStep> step_between(const RegionClock& before, const RegionClock& after) {
  if (before.writes == 0 || offset_of(before) - offset_of(after) < kLeastStep) return std::nullopt;
  return DateStep{after.time.likely, offset_of(before)};
}

std::vector<DateStep> read_steps(Fabric& fabric, const Layout& layout, const RegionClock& clock) {
  Change view(fabric, layout);
  view.prefetch(kLines);
  for (const Address line : kLines) {
    const Result<StoredSteps> found = attempt([&] { return view.get<StoredSteps>(line); });
    if (!found.is(Errc::corrupt) && found.value().clock_name == clock.name())
      return {found->steps.begin(), std::ranges::find(found->steps, DateStep{})};
  }
  return {};
}

// Joins the two neighbours whose offsets differ least. The higher offset serves for both.
void join_closest(std::vector<DateStep>& steps) {
  const auto difference = [&](std::size_t i) {
    return std::chrono::abs(steps[i].offset - steps[i + 1].offset);
  };
  std::size_t closest = 0;
  for (std::size_t i = 1; i + 1 < steps.size(); ++i) {
    if (difference(i) < difference(closest)) closest = i;
  }
  steps[closest + 1].offset = std::max(steps[closest].offset, steps[closest + 1].offset);
  steps.erase(steps.begin() + closest);
}

void record(Fabric& fabric, const Layout& layout, const RegionClock& clock, const DateStep& step) {
  std::vector<DateStep> steps = read_steps(fabric, layout, clock);
  steps.push_back(step);
  if (steps.size() > kMostSteps) join_closest(steps);
  StoredSteps stored{clock.name()};
  std::ranges::copy(steps, stored.steps.begin());
  for (const Address line : kLines) {
    Change change(fabric, layout);
    change.put(line, stored);
    change.write();
  }
}

}  // namespace

void advance_noting_steps(Platform& platform, Fabric& fabric, const Layout& layout, RegionClock& clock,
                          const std::optional<HostTime>& seen_at) {
  RegionClock now = clock;
  if (seen_at && seen_at->kernel != clock.set_at.kernel) now.set_at = *seen_at;
  now.advance(platform);
  if (const std::optional<DateStep> step = step_between(clock, now)) record(fabric, layout, clock, *step);
  clock = now;
}

// The reader does what it would if it became the timekeeper now.
std::optional<Micros> time_of_date(Platform& platform, Fabric& fabric, const Layout& layout,
                                   const RegionClock& clock, Date date) {
  std::vector<DateStep> steps = read_steps(fabric, layout, clock);
  RegionClock now = clock;
  now.advance(platform);
  if (const std::optional<DateStep> step = step_between(clock, now)) steps.push_back(*step);
  steps.push_back({now.time.likely, offset_of(now)});
  const auto wanted = std::chrono::floor<Micros>(date.time_since_epoch());
  std::optional<Micros> earliest;
  for (const DateStep& step : steps) {
    const Micros time = wanted - step.offset;
    if (time <= step.until) earliest = std::min(earliest.value_or(time), time);
  }
  return earliest;
}

}  // namespace fablock::detail
