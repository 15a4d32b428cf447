// The threads that reclaim dead peers' domains, whether or not anyone waits for them.
#pragma once

#include <deque>

#include "membership/swept.hpp"
#include "reclaim/sweep.hpp"

namespace fablock::detail {

// Each part of the table has a thread, so that a stripe which is out holds up no other, and a large table
// takes no longer than a small one. A dead life is marked as swept once every part is clear of it. That takes
// several round trips, so one more thread does it, and the next death need not wait.
//
// Nor does it wait for the last one's pass. Over a network a thread that begins a pass starts a `relief`,
// which takes the deaths that come while it is busy.
class Sweeper {
 public:
  Sweeper(LockTable& locks, Settled settled);
  ~Sweeper();

 private:
  void run_sweep(Duties& duties);
  // `rank` counts the part's threads before it.
  void run_relief(Duties& duties, int rank);
  void start_relief(std::unique_ptr<Activity>& relief, Duties& duties, int rank);
  // Until the life ends. `work` does what is due, and says when more will be.
  void repeat(const std::function<Time()>& work);
  void run_marker();
  bool any_to_mark() const;
  Life cleared_everywhere(Seat seat) const;
  // False if a life is clear of every domain, and its mark must wait.
  bool record_swept();
  void stop();

  LockTable& locks_;
  Member& member_;
  const Settled settled_;
  std::atomic<std::uint32_t> stopping_{0};
  Signal advanced_{member_.platform};
  std::deque<Duties> parts_;
  std::vector<std::unique_ptr<Activity>> threads_;
};

}  // namespace fablock::detail
