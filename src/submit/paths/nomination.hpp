// Picks one of the senders that find an office free, so that they do not all contend for its seat, which can
// then go to nobody for seconds. It is Fischer's lock on a volatile line. Only speed rests on it.
#pragma once

#include "fabric/batch_stream.hpp"
#include "lock/office/map.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

class Nomination {
 public:
  Nomination(Member& member, const OfficeMap& map)
      : member_(member),
        line_(map.nominee()),
        stream_(open_stream(member.fabric, map.stripe())),
        batch_(member.pool.spec(), map.stripe()) {}

  // Whether this peer should try to succeed that term. It obeys the thread's deadline.
  bool try_win(std::uint64_t term);

 private:
  // It first writes `mine`, if there is one.
  Line read(const Line* mine = nullptr);

  Member& member_;
  const Address line_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
  Line seen_{};
  Time seen_since_{};
};

}  // namespace fablock::detail
