#include "submit/column_state.hpp"

namespace fablock::detail {

Situation ColumnState::situation(const SubmitContext& context, Time now) const {
  using Holder = Situation::Holder;
  const Job& job = *first();
  const bool served = target && (context.over_network || now - target->confirmed <= pacing::kTargetLasts);
  return {.over_network = context.over_network,
          .lock_can_serve = context.lock_can_serve,
          .blocking = job.blocking && !job.unattended,
          .may_offer = job.may_offer_to_peer(),
          .marks_clean = job.part.on_dirty == OnDirty::mark_clean,
          .holder = !served         ? Holder::none
                    : target->dirty ? Holder::dirty
                                    : Holder::clean,
          .may_be_served = may_be_served,
          .tried = tries.count != 0,
          .turned_away = tries.stalled,
          .must_queue = tries.need_patience(now)};
}

Time ColumnState::soonest_deadline() const {
  Time soonest = kNever;
  for (auto job = waiting.begin(); job != waiting.end() && (*job)->serial <= last_append; ++job)
    soonest = std::min(soonest, (*job)->deadline);
  return soonest;
}

void Traffic::see(Position tail, Time now) {
  constexpr std::chrono::microseconds kShortestSample{200};
  if (now - seen_ < kShortestSample || tail < tail_) return;
  const Duration sample = std::min<Duration>(now - seen_, std::chrono::seconds(1));
  if (tail_ != 0) for_each_line_ = sample / std::max<Position>(tail - tail_, 1);
  tail_ = tail;
  seen_ = now;
}

}  // namespace fablock::detail
