// Lets `fablock revoke` ask a keeper, on any host, to end its command and then its own life. A revocation
// alone would hand the lock on while the command still ran.
//
// The request is a word in the seat's claim, which is idle during a life. If it lands late it can only make a
// joiner try another seat.
#pragma once

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "region/layout.hpp"

namespace fablock::cli {

inline std::uint64_t eviction_word(const detail::Layout& layout, detail::Life life) {
  return detail::hash(std::span(&life, 1), layout.salt());
}

inline void post_eviction(detail::Fabric& fabric, const detail::Layout& layout, detail::Seat seat,
                          detail::Life life) {
  detail::post_word(fabric, detail::Layout::seat(seat).claim(), eviction_word(layout, life));
}

// Like any load, it fails if the life is revoked.
inline bool is_evicted(detail::Fabric& fabric, const detail::Layout& layout, detail::Seat seat,
                       detail::Life life) {
  return detail::read_word(fabric, detail::Layout::seat(seat).claim()) == eviction_word(layout, life);
}

}  // namespace fablock::cli
