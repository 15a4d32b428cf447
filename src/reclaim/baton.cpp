#include "reclaim/baton.hpp"

#include "fabric/access.hpp"
#include "lock/record.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

// Most passes take less, and after one lost turn there is still time for another.
constexpr std::chrono::milliseconds kTurnLength{60};

}  // namespace

// Nobody hands it back. A bid says how many lives had ended, and lapses once as many have been swept.
bool Baton::held() {
  if (member_.roster.live_count() == 1) return true;
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  const std::uint64_t word = read_word(member_.fabric, member_.layout.baton());
  const Time now = member_.platform.now();
  if (std::exchange(last_word_, word) != word) unchanged_since_ = now;
  const bool stands = word >> kSeatBits > member_.roster.lives_swept();
  if (stands && (word & low_bits(kSeatBits)) == member_.seat) return true;
  if (stands && now - unchanged_since_ < kTurnLength) return false;

  if (stands) member_.platform.mark("sweep.taking_over", member_.seat);
  post_word(member_.fabric, member_.layout.baton(),
            member_.roster.lives_revoked() << kSeatBits | member_.seat);
  member_.fabric.complete();
  return false;
}

}  // namespace fablock::detail
