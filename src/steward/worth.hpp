// On memory: whether a steward is worth its core, and the longer way that it gives each row. While it is not,
// it holds no column and sends every row to the lock. journal/stewards-on-memory.md has the measurements.
#pragma once

#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail {

class Worth {
 public:
  // A sender's visits have fallen behind.
  void note_demand() { demanded_ = true; }

  // `rows` is how many it has committed in all.
  bool is_worth_serving(std::uint64_t rows, Time now) {
    if (!serves_ && !demanded_) return false;
    if (serves_ && now - began_ < kPeriod) return true;
    serves_ = std::exchange(demanded_, false) ||
              kTimeOfAVisit * static_cast<Duration::rep>(rows - rows_) >= now - began_;
    begin(rows, now);
    return serves_;
  }
  // A new steward gets a whole period to find out.
  void start(std::uint64_t rows, Time now) {
    serves_ = true;
    begin(rows, now);
  }

 private:
  static constexpr std::chrono::seconds kPeriod{1};
  static constexpr std::chrono::microseconds kTimeOfAVisit{10};

  void begin(std::uint64_t rows, Time now) {
    rows_ = rows;
    began_ = now;
  }

  bool serves_ = true;
  bool demanded_ = false;
  std::uint64_t rows_ = 0;
  Time began_{};
};

}  // namespace fablock::detail
