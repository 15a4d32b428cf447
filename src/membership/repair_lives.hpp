// The lives through which a peer's repairs write.
//
// A repairer that stalls keeps every other repairer out, since its write of the record may still land. It
// makes that write as a life just below its own, which others can revoke within promise 4's time, whatever
// the peer's lease. That costs the peer nothing but the repair.
#pragma once

#include <mutex>

#include "membership/lives.hpp"

namespace fablock::detail {

class Member;

struct RepairLife {
  Life life;
  Fabric& fabric;
  std::unique_ptr<Fabric> attachment{};  // Null if this is the peer's own life.
};

// The repair life that the peer with this life uses while its seat is revoked this far. Empty if it has
// run out. The peer then repairs as itself, and a stall keeps others out for its lease.
std::optional<Life> repair_life(Life peer, Life revoked);
// Whether the seat's peer has used up its repair lives, so that nobody could fence it in a repair.
bool out_of_repair_lives(const Member& member, Seat seat);
// Whether it has one, and is not known to be absent.
bool fit_to_repair(const Member& member, Seat seat);

class RepairLives {
 public:
  explicit RepairLives(Member& member) : member_(member) {}

  // For a repair that is about to begin. Null if there is none just now. It may fail with Errc::timeout.
  std::shared_ptr<RepairLife> present();
  // Starts connecting that life to the server of this line, for a repair that may follow.
  void prepare(Address line);
  // For a caller that waits for a lock. Fails with Errc::revoked if it needs a new life to repair.
  void require_one() const;
  // After a write that failed, and so may still land. No repair begins until that life is revoked.
  void give_up(Life life);
  bool in_doubt() const;
  // The heartbeat calls it.
  void revoke_given_up();

 private:
  bool must_abstain() const;
  bool leaves_it_to_the_fit() const;

  Member& member_;
  std::atomic<Life> given_up_{0};
  std::mutex mutex_;
  std::shared_ptr<RepairLife> present_;
};

}  // namespace fablock::detail
