// Bounds on the silence of a server, for work that may rightly take any time.
#pragma once

#include <utility>

#include "fabric/access.hpp"
#include "platform/call_locals.hpp"

namespace fablock::detail {

// Longer than a failover.
inline constexpr std::chrono::milliseconds kLongestSilence{2000};

// How long a server may be silent once a deadline has passed, and once the thread has been interrupted.
struct ToleratedSilence {
  Duration late{};
  Duration interrupted{};
};

// While it lives, the calling thread's waits on `fabric` give up only on a server that has been silent for
// kLongestSilence, and not before `deadline`, or that of a limit around it. An inner scope with another
// deadline hides it.
class SilenceLimit : OwnDeadline {
 public:
  SilenceLimit(Platform& platform, Fabric& fabric, Time deadline, Duration if_interrupted = {})
      : SilenceLimit(innermost(platform), fabric, deadline, if_interrupted) {}
  ~SilenceLimit() {
    innermost_ = {outer_.deadline, outer_.if_interrupted, outer_.deadline != kNever && innermost_.spent};
  }

  // What the calling thread puts up with, under that deadline of its own.
  static ToleratedSilence past(Platform& platform, Time deadline) {
    const Limit& limit = innermost(platform);
    if (deadline == kNever || limit.deadline != deadline) return {};
    return limit.spent ? ToleratedSilence{kOnceSpent}
                       : ToleratedSilence{kLongestSilence, limit.if_interrupted};
  }
  // After a wait has given up. The writes that follow are held back, and would each take as long again.
  static void spend(Platform& platform, Time deadline) {
    Limit& limit = innermost(platform);
    limit.spent |= deadline != kNever && limit.deadline == deadline;
  }

 private:
  friend class Overtime;

  struct Limit {
    Time deadline = kNever;
    Duration if_interrupted{};
    bool spent = false;
  };

  static constexpr std::chrono::milliseconds kOnceSpent{100};

  SilenceLimit(Limit& innermost, Fabric& fabric, Time deadline, Duration if_interrupted)
      : OwnDeadline(fabric, std::min(deadline, innermost.deadline)),
        innermost_(innermost),
        outer_(innermost) {
    innermost = {std::min(deadline, outer_.deadline), std::max(if_interrupted, outer_.if_interrupted),
                 outer_.spent};
  }

  static Limit& innermost(Platform& platform) { return call_locals(platform).get<Limit>(); }

  Limit& innermost_;
  const Limit outer_;
};

// For what a call does once it has its locks. Neither its deadline nor an interruption cuts that short in a
// failover. After a longer silence it fails with Errc::timeout, and the writes that it has made still land.
class SeenThrough : SilenceLimit {
 public:
  SeenThrough(Platform& platform, Fabric& fabric, Time deadline)
      : SilenceLimit(platform, fabric, deadline == kNever ? kNever : deadline + kGrace, kLongestSilence) {}

 private:
  // So a wait for a further lock, which has the call's own deadline, hides this scope.
  static constexpr std::chrono::milliseconds kGrace{1};
};

// For what a call wants from another stripe while it holds a lock, or may be granted one. While this scope
// lives, the thread's waits fail with Errc::timeout as soon as a server seems silent, whatever the call's
// deadline is. The call then does without the answer, or gives its locks back and waits.
class UnlessSilent : OwnDeadline {
 public:
  UnlessSilent(Platform& platform, Fabric& fabric) : OwnDeadline(fabric, platform.now()) {}
};

// An OwnDeadline that takes the innermost limit with it, where a plain one would hide that.
class Overtime : OwnDeadline {
 public:
  Overtime(Platform& platform, Fabric& fabric, Time deadline)
      : OwnDeadline(fabric, deadline), limit_(SilenceLimit::innermost(platform).deadline), before_(limit_) {
    if (before_ != kNever && deadline != kNever) limit_ = deadline;
  }
  ~Overtime() { limit_ = before_; }

 private:
  Time& limit_;
  const Time before_;
};

}  // namespace fablock::detail
