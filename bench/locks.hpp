// The lock that a run measures.
#pragma once

#include "load/plan.hpp"
#include "rivals/rivals.hpp"
#include "shared_array.hpp"

namespace fablock::bench {

std::vector<std::string> lock_names();

// Make it before forking the peers.
class Locks {
 public:
  // Only the simulator has a fetch-and-add.
  explicit Locks(const Plan& plan, decltype(RivalSetting::fetch_and_add) fetch_and_add = {});

  const detail::Protocol& for_peer(std::uint32_t peer) const {
    return protocols_.empty() ? detail::default_protocol() : *protocols_[peer];
  }

 private:
  SharedArray<std::atomic<std::uint64_t>> host_words_;
  std::vector<std::unique_ptr<detail::Protocol>> protocols_;
};

}  // namespace fablock::bench
