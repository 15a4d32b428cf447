// An exchange's own task. It starts when work is left behind, and ends once the mailboxes are closed and
// nothing is due, so an idle peer has none.
#include "submit/paths/mailbox_path.hpp"

namespace fablock::detail {

void Exchange::wake_task(Lock& lock) {
  const bool work = next_due(lock) != kNever || spare_core_.is_asked_for();
  if (work) left_behind_ = true;
  if (!has_task_ && (work || open_) && !path_.context.stopping()) {
    has_task_ = task_is_alert_ = true;
    const auto failed = [this](Lock&, const Error&) {
      has_task_ = false;
      path_.context.peer.lacks_a_thread = true;
    };
    path_.context.start_task(
        lock, [this] { run(); }, failed);
  } else if (has_task_ && work && !std::exchange(task_is_alert_, true)) {
    ++nudges_;
    lock.wake(nudges_);
  }
}

void Exchange::stop() {
  ++nudges_;
  path_.context.platform.wake(&nudges_);
}

bool Exchange::has_spare_core(Lock& lock, Time now) {
  if (spare_core_.is_known(now)) return spare_core_.is_there(now);
  spare_core_.ask();
  wake_task(lock);
  return false;
}

void Exchange::run() {
  Platform& platform = path_.context.platform;
  const bool network = path_.context.over_network;
  Time alert_until{};
  Time tidied = platform.now();
  Duration tick = pacing::kTick;
  for (;;) {
    const std::uint32_t ticket = nudges_;
    if (path_.context.stopping()) return;
    // While callers come and do the work, it keeps out of their way.
    const bool attended = called_.exchange(false) && !resident_ && !spare_core_.is_asked_for();
    if (!attended) take_turn();
    if (const Time now = platform.now(); now - tidied >= pacing::kSlowTick) {
      if (run_passes(now, Driver::tidier)) tidied = now;
    }

    const Time now = platform.now();
    Time wake_at = now + pacing::kSlowTick;
    {
      const Lock lock(path_.context.mutex);
      if (std::exchange(left_behind_, false)) alert_until = now + pacing::kTicksFor;
      const Time due = next_due(lock);
      if (due == kNever && !open_ && !driving_ && now >= alert_until) {
        has_task_ = false;
        return;
      }
      task_is_alert_ = network ? due <= now : due != kNever || now < alert_until;
      if (task_is_alert_) wake_at = now + (attended ? tick : pacing::kTick);
      if (!attended && !driving_) wake_at = std::min(wake_at, due);
    }
    tick = attended ? std::min(2 * tick, pacing::kLazyTick) : pacing::kTick;
    if (network) {
      if (wake_at > now) platform.wait(nudges_, ticket, wake_at);
    } else if (wake_at > now) {
      platform.pause(nudges_, ticket, wake_at);
    } else {
      platform.sleep_until(now);  // The other tasks get their turns.
    }
  }
}

void Exchange::take_turn() {
  Platform& platform = path_.context.platform;
  const Time until = platform.now() + pacing::kTurn;
  for (bool more = true; more;) {
    const Time due = drive(Driver::task);
    const Time now = platform.now();
    more = due <= now && now < until && !path_.context.over_network;
  }
  if (resident_ || spare_core_.is_asked_for()) spare_core_.look(platform);
}

}  // namespace fablock::detail
