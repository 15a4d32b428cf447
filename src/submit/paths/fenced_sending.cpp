#include "submit/paths/fenced_sending.hpp"

#include "fabric/access.hpp"
#include "steward/sender_log.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {

void FencedSending::begin_packing(Tenure& tenure, Time now) {
  may_declare_ = now >= next_try_;
  if (declared_) sending_ = tenure.guards->leftovers.begin_sending();
}

void FencedSending::declare_if_wanted(Tenure& tenure) {
  if (!std::exchange(wanted_, false)) return;
  const Member& member = *tenure.member;
  const ScopedDeadline bounded(member.fabric, member.platform.now() + pacing::look_for(member.pool.costs()));
  const Result<bool> done = attempt([&] { return declare_fenced_rows(tenure.locks); });  // [declares]
  declared_ = !done.is(Errc::timeout) && done.value();
  next_try_ = member.platform.now() + pacing::kPauseOffersFor;
}

}  // namespace fablock::detail
