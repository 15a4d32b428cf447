// When a link that has no request looks for its stripe's leader all the same. A leader tells of a move only
// those that are connected, and later ones in its welcome. So a client that stayed away through three
// moves would know of no mirror. Not thread-safe.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail::word {

class IdleCalls {
 public:
  // If the last such call brought no news, the server may have dropped the link to make room.
  void note_loss(Time now) { next_ = now + (was_needless_ ? kLongPause : kShortPause); }
  void note_refusal(Time now) { next_ = now + kLongPause; }
  void note_welcome(bool was_needless) {
    was_needless_ = was_needless;
    next_ = kNever;
    until_ = Time::min();
  }

  bool are_due(Time now) {
    if (now < next_) return false;
    if (until_ <= next_) until_ = now + kLongestSearch;
    if (now >= until_) next_ = now + kLongPause;
    return now < until_;
  }
  // When are_due() will next change.
  Time next_change(Time now) const { return now < next_ ? next_ : until_; }

 private:
  // After a failover, the clients that have requests go first.
  static constexpr Duration kShortPause = std::chrono::milliseconds(200);
  static constexpr Duration kLongPause = std::chrono::seconds(30), kLongestSearch = std::chrono::seconds(3);

  Time next_ = kNever, until_ = Time::min();
  bool was_needless_ = false;
};

}  // namespace fablock::detail::word
