// How the task of a row for several columns gets their locks. No caller waits for that task, so none can keep
// to the order of locks with it: one that holds a later column may well want an earlier one.
#pragma once

#include <functional>

#include "table/open_domain.hpp"

namespace fablock::detail {

class JointLocks {
 public:
  // It takes them in order, and counts those that it has.
  using Lock = std::function<Result<std::vector<Guard>>(std::span<const Domain>, std::size_t& taken)>;

  explicit JointLocks(std::vector<Domain> domains) : domains_(std::move(domains)) {}

  // Has `lock` take them all. If a thread of this peer wants one that it has while it waits for another, it
  // fails with Errc::timeout, and the next call first waits for that other alone.
  Result<std::vector<Guard>> take(Tenure& tenure, const Lock& lock);

 private:
  const std::vector<Domain> domains_;
  std::optional<Domain> obstacle_;
  Duration patience_ = Interruption::kPeriod;  // It grows, or steady lockers could keep the row out for ever.
};

}  // namespace fablock::detail
