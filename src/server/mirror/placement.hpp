// Where a cluster's mirrors and leads should be. It is a calculation, which `fablock rebalance` carries out.
#pragma once

#include <span>
#include <vector>

#include "server/mirror/messages.hpp"

namespace fablock::detail::server::mirror {

// A machine is its index in the list of these.
enum class MachineUse : std::uint8_t {
  open,
  leaving,  // It is to have nothing.
  silent,   // It keeps what it has, and its stripes move only off machines that are leaving.
};

struct Placement {
  std::array<std::size_t, kMirrors> machines{};
  Number leader = 0;

  bool operator==(const Placement&) const = default;
};

struct StripeState {
  Placement placement;
  std::uint64_t stored_bytes = 0, bytes_a_second = 0;
  Number arriving = kNobody;  // That mirror is still being filled on its machine, and is to stay there.
};

// Evens out the machines' loads with few moves, and never puts two mirrors of a stripe on one machine. The
// counts of leads then differ by one at most, if the mirrors allow that, since idle servers insist on it.
// A plan changes nothing that an earlier one made, unless the load has changed much.
//
// It fails with Errc::invalid_argument if a mirror that must move has nowhere to go.
std::vector<Placement> plan_placement(std::span<const StripeState> stripes,
                                      std::span<const MachineUse> machines);

}  // namespace fablock::detail::server::mirror
