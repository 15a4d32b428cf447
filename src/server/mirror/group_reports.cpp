#include "server/mirror/group_reports.hpp"

#include <algorithm>

namespace fablock::detail::server::mirror {

bool GroupReports::two_lost() const {
  return std::ranges::count_if(reports_, &Report::lost) >= 2;  // rule: two lost logs
}

bool GroupReports::may_lead(Number mirror) const {
  const Report& its = reports_[mirror];
  return !two_lost() || its.restoring || its.unfounded;
}

bool GroupReports::awaits_founding(Number leader) const {
  return std::ranges::any_of(others(leader), [this](Number other) {
    return reports_[other].unfounded != 0;  // rule: founding on all three
  });
}

bool GroupReports::needs_restore() const {
  const auto can_go_on = [this](const Report& report) {
    const auto is_ahead = [&](const Report& other) { return behind(report.last, other.last); };
    return report.standing == Standing::leader ||
           (report.unfounded && report.last.index != 0 && std::ranges::none_of(reports_, is_ahead));
  };
  return two_lost() && std::ranges::none_of(reports_, can_go_on);
}

Number GroupReports::best_of(bool damaged) const {
  Number best = kNobody;
  Position most;
  for (Number mirror = 0; mirror < kMirrors; ++mirror) {
    const Report& its = reports_[mirror];
    if ((its.damaged != 0) != damaged || !behind(most, its.remains)) continue;
    best = mirror;
    most = its.remains;
  }
  return best;
}

Number GroupReports::best_remains() const {
  const Number sound = best_of(false), damaged = best_of(true);
  if (sound == kNobody || damaged == kNobody) return std::min(sound, damaged);
  return behind(reports_[sound].remains, reports_[damaged].remains) ? damaged : sound;
}

Number GroupReports::sound_rival() const {
  const Number sound = best_of(false);
  return sound == best_remains() ? kNobody : sound;
}

}  // namespace fablock::detail::server::mirror
