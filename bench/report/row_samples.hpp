// Where a sample of the submitted rows spent their time, and on which stripes. All zeros is an empty one, so
// it can lie in shared memory, and it travels between the parts of a run as bytes.
#pragma once

#include <array>

#include "check/histogram.hpp"

namespace fablock::bench {

class RowSamples {
 public:
  // A row waits in its sender, travels to the leader, waits to be judged, is made durable, and is heard of.
  static constexpr std::array<const char*, 5> kPhaseNames{"queued", "sent", "judged", "committed",
                                                          "answered"};
  using Phases = std::array<Duration, kPhaseNames.size()>;
  static constexpr std::uint32_t kMostStripes = 64;

  void add(std::uint32_t stripe, Duration took, const std::optional<Phases>& phases);
  void add(const RowSamples& other);

  // The mean of each phase, over the rows whose waits are about that quantile. Empty if none had phases.
  std::optional<Phases> phases_at(double share) const;
  // Up to the last stripe that had a row. Each is at most an eighth too high.
  std::vector<Duration> stripes_at(double share) const;

 private:
  static constexpr unsigned kCoarser = 5;
  static constexpr std::size_t kBands = Histogram::bucket_of(std::uint64_t{1} << 42) >> kCoarser;
  using Counts = std::array<std::uint64_t, kBands>;

  static std::size_t band_at(const Counts& counts, double share);

  std::array<Counts, kMostStripes> of_stripes_{};
  Counts with_phases_{};
  std::array<Phases, kBands> sums_{};
};

}  // namespace fablock::bench
