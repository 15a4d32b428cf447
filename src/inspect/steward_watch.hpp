// Looks at the stewards of some stripes again and again. It reads nothing of the other domains or the peers.
#pragma once

#include <map>

#include "inspect/offices.hpp"
#include "wire/secret.hpp"

namespace fablock::inspect {

struct StewardSight {
  std::uint64_t term_id = 0;
  StewardCounts counts{};
  StewardDelays delays{};
  // Those of `delays` that could be named.
  std::vector<std::pair<std::string, SlowColumn>> slowest{};
};

// Not thread-safe.
class StewardWatch {
 public:
  StewardWatch(std::string url, const word::Secret& secret) : url_(std::move(url)), secret_(secret) {}

  // Empty if that stripe has no steward, or cannot be read by the deadline.
  std::optional<StewardSight> look(std::uint32_t stripe, Time deadline);
  // Watches a domain until some peer stays inside it from one look to the next. Call it after look().
  std::optional<Who> await_long_holder(DomainIndex index, Time deadline);

 private:
  const std::string url_;
  const word::Secret secret_;
  std::optional<Region> region_;
  std::optional<OfficeSpaces> spaces_;
};

}  // namespace fablock::inspect
