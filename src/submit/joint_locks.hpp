// How the task of a row for several columns gets their locks. No caller waits for that task, so none can keep
// to the order of locks with it: a peer that holds a later column may well want an earlier one. So the task
// does not wait long for one column while it holds another, until it has seen a peer do just that.
//
// Each column that a steward holds takes several round trips to borrow, and a busy one must not be kept for
// all of those. So in a crowd the task first tries another order: the others side by side, and then the
// busiest. If it has to give way, it takes them one by one in that order.
#pragma once

#include <functional>
#include <map>

#include "fablock/submit.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

class JointLocks {
 public:
  // It takes the domains in order, and counts those that it has.
  using Lock =
      std::function<Result<std::vector<Guard>>(std::span<const Domain>, Duration wait, std::size_t* taken)>;

  explicit JointLocks(std::vector<Domain> domains);

  // Has `lock` take them all, in the life of `table`. If one keeps it waiting while it has others, it gives
  // those back and fails with Errc::timeout. The next call then begins by waiting for that obstacle alone.
  Result<std::vector<Guard>> take(const Lock& lock, LockTable& table);

 private:
  // Where the task stands on its way through the order.
  struct Progress {
    std::size_t taken = 0;
    std::size_t timed = 0;  // The column whose wait began at `since`.
    Time since;
  };
  struct Obstacle {
    std::size_t rank;  // Its place in the order.
    Time met_at, gave_way_at;
  };

  struct Order {
    std::vector<std::size_t> places;  // In `domains_`. It is empty if the usual order will do.
    bool side_by_side = false;        // All but the last.
  };
  struct Taken;

  Order busiest_last(Member& member) const;
  Result<std::vector<Guard>> take_busiest_last(const Order& order, const Lock& lock, LockTable& table);
  void take_out_of_order(std::size_t place, const Lock& lock, LockTable& table, Taken& taken) const;
  Result<std::vector<Guard>> take_in_order(const Lock& lock, LockTable& table);
  Result<std::vector<Guard>> take_obstacle_first(Obstacle obstacle, const Lock& lock, LockTable& table);
  Result<std::vector<Guard>> wait_in_order(const Lock& lock, LockTable& table, Progress& progress);
  Duration time_in_queue(Progress& progress) const;
  bool holder_wants(LockTable& table, DomainIndex wanted, std::span<const DomainIndex> held) const;
  bool is_in_a_circle(LockTable& table, std::size_t wanted, std::size_t first_held, std::size_t count) const;

  const std::vector<Domain> domains_;
  Peer& peer_;
  std::vector<DomainIndex> order_;
  std::optional<Obstacle> obstacle_;
  Duration patience_;                       // It grows, or steady lockers could keep the row out for ever.
  Duration most_patience_ = kCloseTimeout;  // More only if an obstacle's own queue has needed it.
  // For each column that others wait for while they hold an earlier one, how long its queue may take. Taking
  // it first would only stop them, so the task waits its turn as they do.
  std::map<std::size_t, Duration> turns_;
  int tries_out_of_order_ = 0;
  bool has_tried_ = false;  // Whether the task has taken an obstacle first before.
};

}  // namespace fablock::detail
