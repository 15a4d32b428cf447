// What a host does about a repair life that is to be revoked, and is in the middle of a store.
//
// That store is made in a restartable sequence, which checks the host's own row of requests. So once the
// request is there, it is enough that the thread has lost its processor, and the process keeps its lease.
#pragma once

#include <map>

#include "fabric/direct/host_board.hpp"
#include "fabric/rseq/visitor.hpp"

namespace fablock::detail {

class StalledRepairs {
 public:
  StalledRepairs(const PoolFile& file, const HostBoard& board) : file_(file), board_(board) {}

  // After posting the request on the seat's own host. True once nothing more of those stores can land.
  bool stop(Seat seat, const ProcessName& process, Life life);
  // Whether a store with no sequence has stood in that life's way for so long that its process must be
  // killed. Only one thread may ask.
  bool needs_a_kill(Seat seat, Life life);

 private:
  struct Unserved {
    Life life = 0;
    Time since{};
  };

  const PoolFile& file_;
  const HostBoard& board_;
  Visitor visitor_{[] {}};
  std::map<Seat, Unserved> unserved_;
};

}  // namespace fablock::detail
