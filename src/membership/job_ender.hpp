// A silent peer may be a `fablock run` on this kernel, whose command nothing fences. Its job is ended before
// the life is revoked, by another thread, since the revoker must go on beating.
#pragma once

#include <map>

#include "membership/seats.hpp"

namespace fablock::detail {

class JobEnder {
 public:
  JobEnder(Platform& platform, Fabric& fabric, const Layout& layout)
      : platform_(platform), fabric_(fabric), layout_(layout) {}

  // Gives those of the lives that may be revoked now. Ask again for the rest.
  std::vector<SeatedLife> clear(std::span<const SeatedLife> dead);

 private:
  struct Ending {
    Life life = 0;
    std::atomic<bool> done{false};
    std::unique_ptr<Activity> activity{};
  };

  Platform& platform_;
  Fabric& fabric_;
  const Layout& layout_;
  std::map<Seat, Ending> endings_;
};

}  // namespace fablock::detail
