// Tells a life's guards when it is cut off from a word server, and its watchers when that is not the seats'.
#pragma once

#include "table/tenure.hpp"

namespace fablock::detail {

// It has a task of its own, since a beat waits for as long as a slow link may need.
class LinkWatch {
 public:
  explicit LinkWatch(Tenure& tenure);
  ~LinkWatch();

 private:
  void run();
  // Says when to look again.
  Time look();
  // When the beats that have been answered so far will no longer vouch for this life.
  Time beats_lapse_at(Time now);
  // True if a hold is in doubt.
  bool look_at_stripes();

  Tenure& tenure_;
  Member& member_;
  // A short lease runs out in every failover, in which nobody is revoked.
  const Duration patience_;
  Time lapse_ = Time::min();
  Time in_doubt_since_ = kNever;
  std::atomic<bool> stopping_{false};
  Signal stop_{member_.platform};
  std::unique_ptr<Activity> task_;
};

}  // namespace fablock::detail
