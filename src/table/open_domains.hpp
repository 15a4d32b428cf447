#pragma once

#include <mutex>
#include <unordered_map>

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

class OpenDomain;
class Peer;

// Finds a peer's open domains by index. It keeps none of them alive, and nothing of one that has gone.
// Thread-safe.
class OpenDomains {
 public:
  std::shared_ptr<OpenDomain> find_or_make(Peer& peer, const DomainEntry& entry);
  // For its destructor.
  void forget(const OpenDomain& domain);
  std::vector<std::shared_ptr<OpenDomain>> all();
  // Domains share these, to keep each small.
  std::mutex& mutex_of(DomainIndex index) { return shared_[index % shared_.size()].mutex; }

 private:
  // Neighbours share a node of the map.
  static constexpr DomainIndex kGroupSize = 16;
  using Group = std::array<OpenDomain*, kGroupSize>;

  struct alignas(kLineBytes) PaddedMutex {
    std::mutex mutex;
  };

  std::array<PaddedMutex, 61> shared_;
  std::mutex mutex_;
  std::unordered_map<DomainIndex, Group> groups_;
};

}  // namespace fablock::detail
