// Peer::tenure() takes a mutex and counts a reference, and threads that do nothing but peek would queue for
// both. So each keeps a copy with a count of its own, in one of a few slots.
#pragma once

#include "table/tenure.hpp"

namespace fablock::detail {

class Peer;

// Thread-safe.
class TenureCopies {
 public:
  // As Peer::tenure().
  std::shared_ptr<Tenure> get(Peer& peer, Time deadline);
  void drop_all_but(const Tenure& present);

 private:
  struct alignas(2 * kLineBytes) Slot {
    std::mutex mutex;
    std::shared_ptr<Tenure> copy;
  };

  std::array<Slot, 32> slots_;
};

}  // namespace fablock::detail
