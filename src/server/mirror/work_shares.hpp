// Divides a process's processor time among its mirrors, by the bytes that each logs. They share threads, so
// the kernel cannot say whose time it was. Not thread-safe.
#pragma once

#include <map>

#include "server/mirror/slowness.hpp"

namespace fablock::detail::server::mirror {

class WorkShares {
 public:
  // `process` is the process's total, and the result is that stripe's. Each mirror should ask a few times a
  // second, and one that stops asking is forgotten.
  Duration update(std::uint32_t stripe, const MirrorWork& work, Time now, Duration process);

 private:
  struct Account {
    Time at{};
    Duration process{};
    MirrorWork work{};
    double bytes_a_second = 0;
    Duration share{};

    double weight() const;
  };

  std::map<std::uint32_t, Account> accounts_;
};

}  // namespace fablock::detail::server::mirror
