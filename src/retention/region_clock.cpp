#include "retention/region_clock.hpp"

#include "catalogue/change.hpp"

namespace fablock::detail {
namespace {

constexpr std::array kLines{Layout::catalogue(49), Layout::catalogue(50)};
constexpr unsigned kNameAt = 36;

}  // namespace

HostTime HostTime::now(Platform& platform) {
  return {platform.process().kernel, std::chrono::floor<Micros>(platform.now().time_since_epoch()),
          std::chrono::floor<Micros>(platform.date().time_since_epoch())};
}

// For a row's age the slower of a host's two clocks counts, so a jump of either adds nothing.
RegionTime RegionClock::at(const HostTime& host) const {
  if (writes == 0) return time;
  if (host.kernel != set_at.kernel) return time;  // [one-hosts-clocks]
  const Micros by_steady = std::max(host.steady - set_at.steady, Micros{});
  Micros passed = std::max(host.date - set_at.date, Micros{});
  passed = std::min(passed, by_steady);  // [date-may-jump]
  return {time.proven + passed, time.likely + by_steady};
}

void RegionClock::advance(Platform& platform) {
  const HostTime host = HostTime::now(platform);
  time = at(host);
  set_at = host;
  if (writes == 0) writes = platform.random() << kNameAt;
}

std::uint64_t RegionClock::name() const { return writes >> kNameAt; }

RegionClock read_region_clock(Fabric& fabric, const Layout& layout) {
  Change view(fabric, layout);
  view.prefetch(kLines);
  RegionClock latest;
  for (const Address line : kLines) {
    const Result<RegionClock> found = attempt([&] { return view.get<RegionClock>(line); });
    if (found && found->writes > latest.writes && found->keeper.seat < layout.seats()) latest = *found;
  }
  return latest;
}

void write_region_clock(Fabric& fabric, const Layout& layout, RegionClock& clock) {
  Change change(fabric, layout);
  ++clock.writes;
  change.put(kLines.at(clock.writes % kLines.size()), clock);
  change.write();
}

}  // namespace fablock::detail
