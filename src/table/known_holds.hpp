// What a peer knows about when snapshots' holds end, beyond what their lines say. See packed/holds.hpp.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "platform/platform.hpp"

namespace fablock::detail {

// Thread-safe.
class KnownHolds {
 public:
  // Notes that the hold which has that line and checksum is over by `end`. Gives the earliest such time so
  // far.
  Time note_end(std::uint64_t line, std::uint64_t checksum, Time end) {
    const std::lock_guard lock(mutex_);
    Known& known = by_line_[line];
    known = {checksum, known.checksum == checksum ? std::min(known.end, end) : end};
    return known.end;
  }
  // For a hold that has been noted. It needs no memory.
  void note_release(std::uint64_t line, std::uint64_t checksum) {
    const std::lock_guard lock(mutex_);
    const auto known = by_line_.find(line);
    if (known != by_line_.end() && known->second.checksum == checksum) known->second.end = Time::min();
  }

 private:
  struct Known {
    std::uint64_t checksum = 0;
    Time end = kNever;
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Known> by_line_;
};

}  // namespace fablock::detail
