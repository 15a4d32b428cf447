// Where a cluster's mirrors are, and where they are to go. server/mirror/placement.hpp makes the choices.
#pragma once

#include <set>

#include "cli/rebalance/cluster_view.hpp"

namespace fablock::cli {

struct StripePlan {
  mirror::Addresses from, to;  // Machines.
  mirror::Number led_by = 0, leader = 0;
  std::uint64_t stored_bytes = 0, bytes_a_second = 0;
};

struct Plan {
  std::vector<StripePlan> stripes;
  std::vector<std::string> machines;

  std::size_t moves() const;
  // A table of the moves, and one of the machines.
  std::string describe() const;
};

// The listener whose move is to be finished, if the stripe has one. Every tool picks the same.
std::optional<ClusterView::Held> move_under_way(const ClusterView& view, std::uint32_t stripe,
                                                const std::set<std::string>& leaving);

// It takes over the moves that an earlier tool has begun, or that another is making. It fails if too few
// machines would remain and answer, or if a disk has too little room.
Plan make_plan(const ClusterView& view, const std::set<std::string>& leaving);

}  // namespace fablock::cli
