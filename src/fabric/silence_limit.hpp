// A bound on the silence of a server, for work that may rightly take any time.
#pragma once

#include <utility>

#include "fabric/access.hpp"

namespace fablock::detail {

// While it lives, the calling thread's waits on `fabric` give up only on a server that has been silent for
// `length`, and no sooner than that from now. An inner scope with another deadline hides it.
class SilenceLimit : OwnDeadline {
 public:
  SilenceLimit(Platform& platform, Fabric& fabric, Duration length)
      : OwnDeadline(fabric, platform.now() + length),
        platform_(platform),
        outer_(std::exchange(innermost(platform), {fabric.deadline(), length})) {}
  ~SilenceLimit() { innermost(platform_) = outer_; }

  // The silence that the calling thread puts up with, past that deadline of its own.
  static Duration past(Platform& platform, Time deadline) {
    const Innermost& scope = innermost(platform);
    return scope.deadline == deadline ? scope.length : Duration::zero();
  }

 private:
  struct Innermost {
    Time deadline = kNever;
    Duration length{};
  };

  static Innermost& innermost(Platform& platform) { return platform.locals().get<Innermost>(); }

  Platform& platform_;
  const Innermost outer_;
};

}  // namespace fablock::detail
