// Looks at the stewards of some stripes again and again. It reads nothing of the other domains or the peers.
#pragma once

#include <functional>

#include "inspect/offices.hpp"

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
  // It calls `open` at its first look, and again after a failure.
  explicit StewardWatch(std::function<std::shared_ptr<Pool>()> open) : open_(std::move(open)) {}

  // Empty if that stripe has no steward, or cannot be read by the deadline.
  std::optional<StewardSight> look(std::uint32_t stripe, Time deadline);
  // Watches a domain until some peer stays inside it from one look to the next. Call it after look().
  std::optional<Who> await_long_holder(DomainIndex index, Time deadline);

 private:
  const std::function<std::shared_ptr<Pool>()> open_;
  std::optional<Region> region_;
  std::optional<OfficeSpaces> spaces_;
};

}  // namespace fablock::inspect
