#include "submit/joint_locks.hpp"

#include <algorithm>

namespace fablock::detail {
namespace {

DomainIndex index_of(const Domain& domain) { return Access::open(domain)->entry().index; }

}  // namespace

Result<std::vector<Guard>> JointLocks::take(Tenure& tenure, const Lock& lock) {
  std::size_t taken = 0;
  if (obstacle_) {
    if (const auto alone = lock({&*obstacle_, 1}, taken); !alone) return alone.error();
    obstacle_.reset();
    patience_ *= 2;
    taken = 0;
  }
  const Peer& peer = Access::open(domains_.front())->peer();
  const Time patient_until = peer.platform().now() + patience_;
  const Interruption giving_way([&] {
    if (taken == 0 || taken == domains_.size()) return false;
    if (peer.platform().now() < patient_until) return false;
    std::vector<Domain> in_order = domains_;
    std::ranges::sort(in_order, {}, index_of);
    const auto is_wanted = [&](const Domain& held) {
      return tenure.locks.open(index_of(held)).gate.has_waiters();
    };
    if (std::ranges::any_of(std::span(in_order).first(taken), is_wanted)) obstacle_ = in_order[taken];
    return obstacle_.has_value();
  });
  return lock(domains_, taken);
}

}  // namespace fablock::detail
