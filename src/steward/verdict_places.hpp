// Which places of a sender's ring of verdicts its undecided parcels have. Each takes the first that are free.
// So a busy sender goes on using one page, where going round the ring would make a server write out all of
// them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace fablock::detail {

class VerdictPlaces {
 public:
  explicit VerdictPlaces(std::uint32_t places) : taken_{{places, places}}, most_free_(places) {}

  // Side by side.
  std::uint32_t most_free() const { return most_free_; }

  // It gives the first. `count` must not be more than most_free().
  std::uint32_t take(std::uint32_t count) {
    std::uint32_t first = 0;
    auto next = taken_.begin();
    for (; next->begin - first < count; ++next) first = next->end;
    taken_.insert(next, {first, first + count});
    count_free();
    return first;
  }
  void give_back(std::uint32_t first) {
    taken_.erase(std::ranges::find(taken_, first, &Range::begin));
    count_free();
  }

 private:
  struct Range {
    std::uint32_t begin, end;
  };

  void count_free() {
    most_free_ = 0;
    for (std::uint32_t end = 0; const Range& range : taken_)
      most_free_ = std::max(most_free_, range.begin - std::exchange(end, range.end));
  }

  std::vector<Range> taken_;  // In order. An empty one marks the ring's end.
  std::uint32_t most_free_;
};

}  // namespace fablock::detail
