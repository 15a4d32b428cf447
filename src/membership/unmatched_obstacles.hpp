#pragma once

#include <map>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// A life that has lost several stripes names one in each beat. So if it names another than the one where it
// is in a caller's way, that sight is kept for a while, to be compared with its next beats.
class UnmatchedObstacles {
 public:
  std::map<Seat, Stripes> add_to(std::map<Seat, Stripes> fresh, Time now) {
    for (const auto& [seat, stripes] : fresh) seen_[{seat, stripes}] = now;
    std::erase_if(seen_, [&](const auto& sight) { return now - sight.second > kKeptFor; });
    for (const auto& [where, when] : seen_) fresh[where.first] |= where.second;
    return fresh;
  }
  void forget(Seat seat) { seen_.erase(seen_.lower_bound({seat, 0}), seen_.lower_bound({seat + 1, 0})); }

 private:
  static constexpr std::chrono::seconds kKeptFor{2};

  std::map<std::pair<Seat, Stripes>, Time> seen_;
};

}  // namespace fablock::detail
