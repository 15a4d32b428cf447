// What the promises ask of two grants in a row. The simulator's checker sees them as they happen, and the
// benchmark works them out from what its workers were told, so each gives only what it is certain of.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

namespace fablock::sim {

// The five promises in their order, then the columns' own, then that no call fails for a reason that faults
// cannot explain.
enum class Promise : std::uint8_t { exclusion, order, dirty, reclaim, bypass, appends, errors };

inline constexpr std::chrono::milliseconds kReclaimLimit{250};

struct Succession {
  std::uint64_t last_epoch = 0;
  bool last_still_held = false;  // By a life that had not been revoked.
  bool last_came_later = false;
  bool last_unfinished = false;  // Its owner died inside, or left the domain dirty.
  std::uint64_t epoch = 0;
  bool told_dirty = false;

  // Calls `expect(kept, promise, complaint)` for each rule that applies.
  void judge(auto&& expect) const {
    expect(epoch != last_epoch && !last_still_held, Promise::exclusion, "the last owner still held it");
    expect(epoch >= last_epoch && !last_came_later, Promise::order, "the epochs fell");
    if (last_unfinished)
      expect(told_dirty, Promise::dirty, "not told that the last owner left it unfinished");
  }
};

inline bool within_bypass_bound(std::uint64_t grants_passed, std::uint64_t peers) {
  return grants_passed <= peers;
}

}  // namespace fablock::sim
