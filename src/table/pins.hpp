// The guards that only their own thread will unlock, as a Mutex's. A shared guard counts as one too.
#pragma once

#include "catalogue/catalogue.hpp"
#include "platform/caller.hpp"

namespace fablock::detail {

class Peer;

// Who stands still in a wait: a thread, with all its callers, or one caller, as a task that awaits does.
enum class Waiter : bool { thread, caller };

struct Pin {
  const Peer* peer;
  DomainIndex index;
  std::uint64_t generation;
  std::uint64_t caller;  // Its serial.
  Waiter holder;
  bool is_shared = false;
  std::atomic<bool> held{true};
};

// For the calling thread, or for its present caller alone.
std::shared_ptr<Pin> add_pin(const Peer& peer, const DomainEntry& entry, Waiter holder = Waiter::thread,
                             bool is_shared = false);
bool has_pins(Platform& platform);

// Null unless the waiter itself holds the domain.
const Pin* own_pin(const Peer& peer, const DomainEntry& entry, Waiter waiter = Waiter::thread);
// Fails with Errc::invalid_argument if the waiter would wait for itself.
void require_not_pinned(const Peer& peer, const DomainEntry& entry, Waiter waiter = Waiter::thread);

}  // namespace fablock::detail
