#include "report/row_samples.hpp"

#include <numeric>

namespace fablock::bench {
namespace {

void add_each(auto& sums, const auto& more) { std::ranges::transform(sums, more, sums.begin(), std::plus{}); }

}  // namespace

void RowSamples::add(std::uint32_t stripe, Duration took, const std::optional<Phases>& phases) {
  const std::size_t bucket = Histogram::bucket_of(std::max(took, Duration{}).count());
  const std::size_t band = std::min(bucket >> kCoarser, kBands - 1);
  if (stripe < kMostStripes) ++of_stripes_[stripe][band];
  if (!phases) return;
  ++with_phases_[band];
  add_each(sums_[band], *phases);
}

void RowSamples::add(const RowSamples& other) {
  for (std::size_t stripe = 0; stripe < kMostStripes; ++stripe)
    add_each(of_stripes_[stripe], other.of_stripes_[stripe]);
  add_each(with_phases_, other.with_phases_);
  for (std::size_t band = 0; band < kBands; ++band) add_each(sums_[band], other.sums_[band]);
}

// kBands if there are no rows.
std::size_t RowSamples::band_at(const Counts& counts, double share) {
  Counts reached;
  std::partial_sum(counts.begin(), counts.end(), reached.begin());
  const double rank = std::max(share * static_cast<double>(reached.back()), 1.0);
  return std::ranges::find_if(reached, [&](double count) { return count >= rank; }) - reached.begin();
}

std::optional<RowSamples::Phases> RowSamples::phases_at(double share) const {
  const std::size_t band = band_at(with_phases_, share);
  if (band == kBands) return std::nullopt;
  Phases means = sums_[band];
  for (Duration& mean : means) mean /= static_cast<Duration::rep>(with_phases_[band]);
  return means;
}

std::vector<Duration> RowSamples::stripes_at(double share) const {
  std::vector<Duration> waits;
  for (std::size_t stripe = 0; stripe < kMostStripes; ++stripe) {
    const std::size_t band = band_at(of_stripes_[stripe], share);
    if (band == kBands) continue;
    waits.resize(stripe);
    waits.emplace_back(Histogram::top_of(((band + 1) << kCoarser) - 1));
  }
  return waits;
}

}  // namespace fablock::bench
