// How the task of a row for several columns gets their locks. No caller waits for that task, so none can keep
// to the order of locks with it: a peer that holds a later column may well want an earlier one. So the task
// never waits long for one column while it holds another.
#pragma once

#include <functional>

#include "table/open_domain.hpp"

namespace fablock::detail {

class JointLocks {
 public:
  // It takes the domains in order, and counts those that it has.
  using Lock =
      std::function<Result<std::vector<Guard>>(std::span<const Domain>, Duration wait, std::size_t* taken)>;

  explicit JointLocks(std::vector<Domain> domains);

  // Has `lock` take them all. If one keeps it waiting while it has others, it gives those back and fails with
  // Errc::timeout. The next call then begins by waiting for that obstacle alone.
  Result<std::vector<Guard>> take(const Lock& lock);

 private:
  Result<std::vector<Guard>> take_in_order(const Lock& lock);
  Result<std::vector<Guard>> take_obstacle_first(std::size_t obstacle, const Lock& lock);

  const std::vector<Domain> domains_;
  Peer& peer_;
  std::optional<std::size_t> obstacle_;  // Its place in `domains_`.
  Duration patience_;                    // It grows, or steady lockers could keep the row out for ever.
  bool has_tried_ = false;               // Whether the task has taken an obstacle first before.
};

}  // namespace fablock::detail
