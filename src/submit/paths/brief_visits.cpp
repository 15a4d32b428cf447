#include "submit/paths/brief_visits.hpp"

namespace fablock::detail {

void BriefVisits::add(const Lock& /*lock*/, ColumnState& column, Time due) {
  agenda_.add(column, due);
  due_ = agenda_.next_due();
}

Time BriefVisits::visit_due(bool as_caller) {
  if (due_.load() == kNever || context_.stopping()) return kNever;
  const Time now = context_.platform.now();
  if (due_.load() > now) return due_;
  if (as_caller) called_.store(true, std::memory_order_relaxed);
  if (ColumnState* column = claim_due(now)) visit_(*column);
  return due_;
}

ColumnState* BriefVisits::claim_due(Time now) {
  const Lock lock(context_.mutex);
  ColumnState* const column = agenda_.take(now);
  if (column == nullptr) return nullptr;
  due_ = agenda_.next_due();
  column->tries.others_due = agenda_.next_due() <= now;
  if (const Job* first = column->first()) prefetch(*first);
  return column;
}

void BriefVisits::leave_work_to_task() {
  if (due_.load() == kNever) return;
  Lock lock(context_.mutex);
  if (agenda_.next_due() == kNever || context_.stopping()) return;
  left_behind_ = true;
  if (std::exchange(has_task_, true)) return;  // It looks again within a tick.
  const auto failed = [this](Lock&, const Error&) {
    has_task_ = false;
    context_.peer.lacks_a_thread = true;
  };
  context_.start_task(
      lock, [this] { run(); }, failed);
}

void BriefVisits::stop() {
  ++nudges_;
  context_.platform.wake(&nudges_);
}

void BriefVisits::run() {
  Platform& platform = context_.platform;
  Time alert_until{};
  for (Duration tick = pacing::kTick;;) {
    const std::uint32_t ticket = nudges_;
    if (context_.stopping()) return;
    // While callers come and do the work, it keeps out of their way.
    const bool attended = called_.exchange(false);
    if (!attended) take_turn();

    const Time now = platform.now();
    Time wake_at = now + (attended ? tick : pacing::kTick);
    {
      const Lock lock(context_.mutex);
      if (std::exchange(left_behind_, false)) alert_until = now + pacing::kTicksFor;
      if (agenda_.next_due() == kNever && now >= alert_until) {
        has_task_ = false;
        return;
      }
      if (!attended) wake_at = std::min(wake_at, agenda_.next_due());
    }
    tick = attended ? std::min(2 * tick, pacing::kLazyTick) : pacing::kTick;
    // A sleep of no length gives the other tasks their turns.
    wake_at > now ? platform.pause(nudges_, ticket, wake_at) : platform.sleep_until(now);
  }
}

void BriefVisits::take_turn() {
  const Time until = context_.platform.now() + pacing::kTurn;
  for (bool more = true; more;) {
    const Time due = visit_due(/*as_caller=*/false);
    const Time now = context_.platform.now();
    more = due <= now && now < until;
  }
}

}  // namespace fablock::detail
