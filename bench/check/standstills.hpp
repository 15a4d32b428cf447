// Says why a domain stood still while somebody waited for it. Every late regrant lies within such a time.
#pragma once

#include "check/verdict.hpp"

namespace fablock::bench {

// For one domain.
class StandstillCheck {
 public:
  // Whether the wait for a grant was long enough to need explaining.
  static bool is_long(Duration waited) { return waited >= kShortest; }

  // Explains the time from `since` to the first of `calls`. The rest show who else was waiting.
  void explain(std::span<const Event> calls, Duration since, std::uint32_t faults, Verdict& verdict) const;
  // Calls come in order of their epochs, each after its own explanation.
  void add(const Event& call) { owner_ = {call.clock, call.ended}; }

 private:
  // Twice what one fault costs with the default dead_after.
  static constexpr Duration kShortest = std::chrono::milliseconds(100);

  struct Owner {
    std::uint16_t clock = 0;
    Duration ended{};  // 0 if it died.
  };

  Owner owner_;
};

}  // namespace fablock::bench
