// The guards that only their own thread will unlock, as a Mutex's.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

class Peer;

struct Pin {
  const Peer* peer;
  DomainIndex index;
  std::uint64_t generation;
  std::atomic<bool> held{true};
};

// For the calling thread.
std::shared_ptr<Pin> add_pin(const Peer& peer, const DomainEntry& entry);

// Fails with Errc::invalid_argument if the calling thread would wait for itself.
void require_not_pinned(const Peer& peer, const DomainEntry& entry);

}  // namespace fablock::detail
