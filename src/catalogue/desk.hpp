// How the creations of many peers share one hold of the catalogue, where a hold takes several round trips.
//
//   a creator   reads the door and shuts it, in one round trip.
//               If it was open, the creator is the `runner`, and queues for the lock.
//               Otherwise it leaves a request at the desk, and waits for the answers.
//               It tries the door again if it sees that open, or if no runner has come for long.
//   an owner    reads the requests, marks each as taken, and reads them again.
//               It creates those that are still there along with its own, and answers.
//               If it is the newest runner, it opens the door.
//
// So about one creator queues at a time. The door decides only who does the work: every creation is still
// made under the lock, as any other is.
//
// D1  A creator that gives up withdraws its request, and then reads its mark. So it either knows that nothing
//     will be made for it, or says that its call is in doubt.
// D2  A request is taken at most once, since its mark stays until the seat's next request is taken.
//
// This file has the creator's side, and desk_round.hpp the owner's. spec/desk.pml checks both rules.
#pragma once

#include "catalogue/desk_lines.hpp"

namespace fablock::detail {

// One thread of a life uses it at a time.
class Desk {
 public:
  explicit Desk(Member& member) : member_(member) {}

  // Null on memory, in a region that has no room for a desk, and before the first look().
  const DeskLines* lines() const { return lines_ ? &*lines_ : nullptr; }

  // Tries the door, if there is one. True if another creator is on its way to the lock.
  bool look(Time deadline);
  // After that. True if every creation has its answer, and false if the caller must take the lock after all.
  // Each says whether it has begun, even if this fails.
  bool wait_for(std::span<Creation* const> creations, Time deadline);

  // For the lock's owner: the runner's word as it stands. It starts the write that opens the door, if that is
  // this life's to do.
  void arrive(std::uint64_t newest_runner);
  // For a runner whose call ends. If it has not arrived, another creator must set out.
  void give_up_running();

 private:
  class Wait;

  bool try_door();
  void set_out();

  Member& member_;
  std::optional<DeskLines> lines_;
  std::uint64_t running_as_ = 0;  // Not 0 while it is a runner, or may be one.
};

}  // namespace fablock::detail
