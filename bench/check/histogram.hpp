// Counts values of any size in a fixed space: exactly below 512, and to within 0.4% above.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "settings.hpp"

namespace fablock::bench {

class Histogram {
 public:
  static constexpr std::size_t bucket_of(std::uint64_t value) {
    const unsigned shift = std::bit_width(value >> (kBits + 1));
    return (std::size_t{shift} << kBits) + (value >> shift);
  }

  static std::uint64_t top_of(std::size_t bucket) { return bottom_of(bucket + 1) - 1; }

  void add(std::uint64_t value, std::uint64_t times = 1) {
    const std::size_t bucket = bucket_of(value);
    if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
    buckets_[bucket] += times;
    count_ += times;
    sum_ += static_cast<double>(value) * static_cast<double>(times);
    max_ = std::max(max_, value);
  }
  void add(Duration duration) { add(static_cast<std::uint64_t>(std::max(duration, Duration{}).count())); }
  void add(const Histogram& other) {
    for (const auto& [value, times] : other.counts()) add(value, times);
  }

  // The values that have been added since it was as `earlier`, each as the top of its bucket.
  Histogram since(const Histogram& earlier) const {
    Histogram added;
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      const std::uint64_t before = bucket < earlier.buckets_.size() ? earlier.buckets_[bucket] : 0;
      if (buckets_[bucket] > before) added.add(top_of(bucket), buckets_[bucket] - before);
    }
    return added;
  }

  // The top of each bucket that is in use, and its count.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> counts() const {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> counts;
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      if (buckets_[bucket] != 0) counts.emplace_back(std::min(top_of(bucket), max_), buckets_[bucket]);
    }
    return counts;
  }
  std::uint64_t count() const { return count_; }
  std::uint64_t max() const { return max_; }
  double mean() const { return count_ == 0 ? 0 : sum_ / static_cast<double>(count_); }

  // The top of the bucket that holds that share of the values, so never too low. 0 if there are none.
  std::uint64_t quantile(double share) const {
    const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count_)));
    std::uint64_t seen = 0;
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      seen += buckets_[bucket];
      if (seen >= rank) return std::min(top_of(bucket), max_);
    }
    return 0;
  }

 private:
  static constexpr unsigned kBits = 8;

  static std::uint64_t bottom_of(std::size_t bucket) {
    const std::size_t shift = std::max<std::size_t>(bucket >> kBits, 1) - 1;
    return (bucket - (shift << kBits)) << shift;
  }

  std::vector<std::uint64_t> buckets_;
  std::uint64_t count_ = 0;
  std::uint64_t max_ = 0;
  double sum_ = 0;
};

}  // namespace fablock::bench
