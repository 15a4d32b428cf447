// Reads what a version 1 server kept after the region: for each stripe, two copies of a ledger, a position, a
// checkpoint and a log in two halves. Nothing else knows that format.
#pragma once

#include "server/core/state_machine.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

// What a stripe starts from.
struct Origin {
  State state;
  std::uint64_t home = 0;  // Of the file from which it was last served, or 0.
  std::optional<Fault::Kind> fault{};
  Index entries = 0;  // How many its old log had been through.
  Index visits = 0;   // As Takeover::visits().
};

inline std::uint64_t version1_area(const Label& label, std::uint32_t stripe) {
  return label.medium_bytes() + stripe * kServerAreaBytes;
}

// Replays the stripe's log into the region's pages, which may be done any number of times. It does not sync.
Origin recover_version1(Disk& disk, const Label& label, std::uint32_t stripe, std::uint64_t boot);

}  // namespace fablock::detail::server
