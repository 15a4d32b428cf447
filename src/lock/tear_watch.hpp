// Tells damage from a write under way.
#pragma once

#include <algorithm>
#include <utility>

#include "membership/member.hpp"

namespace fablock::detail {

// Damage to one word of a cell can look exactly like a torn write, which readers wait out. But a writer
// finishes or is revoked within about its lease, so a tear that lasts many times longer is reported. The
// clock decides only between waiting and an error.
class TearWatch {
 public:
  // `version` tells one torn value from another. Sightings are counted, so a pause of the caller is one.
  // Any revocation may be the writer's, which a repair is about to answer, so the count then starts again.
  bool lasted(const Member& member, std::uint64_t version) {
    if (std::exchange(version_, version) != version) sightings_ = 0;
    const Time now = member.platform.now();
    const Duration gap = std::max<Duration>(member.layout.geometry().dead_after, kShortestGap);
    if (sightings_ == 0 || now - last_sighting_ >= gap) {
      if (++sightings_ > kSightings) leases_outlasted_ = sightings_ * gap > 2 * member.longest_lease();
      last_sighting_ = now;
    }
    const std::uint64_t revoked =
        member.roster.lives_revoked();  // After the leases, which leave out the dead.
    if (std::exchange(lives_revoked_, revoked) != revoked) sightings_ = 1;
    return sightings_ > kSightings && leases_outlasted_;
  }
  // That value has been read whole, so the next tear of it is another write's.
  void mended(std::uint64_t version) {
    if (version == version_) sightings_ = 0;
  }

 private:
  static constexpr unsigned kSightings = 8;
  static constexpr std::chrono::milliseconds kShortestGap{50};

  std::uint64_t version_ = 0;
  std::uint64_t lives_revoked_ = 0;
  Time last_sighting_{};
  unsigned sightings_ = 0;
  bool leases_outlasted_ = false;
};

}  // namespace fablock::detail
