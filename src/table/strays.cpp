#include "table/strays.hpp"

#include "table/open_guards.hpp"

namespace fablock::detail {

void Strays::note_drop(Platform& platform, const OpenGuard& guard, bool more_follow) noexcept try {
  Worker& dropper = *Caller::current(platform)->worker;
  dropper.own_work_after = 0;
  const std::lock_guard lock(mutex_);
  Loss& loss = losses_.try_emplace(guard.id.life->peer, Loss{{guard.id.domain}, {}, {}}).first->second;
  loss.drop = ++drops;
  any_ = true;
  loss.domains.insert(guard.id.domain);
  if (const std::shared_ptr<Worker> locker = guard.worker.lock()) {
    loss.lockers.emplace(locker->serial, locker);
    // Its lock was this one, and if a callback drops the guard, it may not have heard of the loss.
    if (locker.get() != &dropper) locker->own_work_after = Worker::kNoOwnWork;
  }
  if (!more_follow || !loss.had_thread) loss.had_thread = platform.threads_so_far();
  // The record must outlast the process's last table, since a stray may open another.
  platform.locals().get<std::set<std::shared_ptr<ProcessGuards>>>().insert(guard.id.life->process);
} catch (const std::bad_alloc&) {
  // The guard must close all the same.
}

void Strays::free_after_grant(const Worker& worker, const std::string& domain) {
  const bool by_a_stray = lost_domain(worker).has_value();
  const auto has_ended = [](const auto& locker) { return locker.second.expired(); };
  const std::lock_guard lock(mutex_);
  std::erase_if(losses_, [&](const auto& loss) {
    return loss.second.lockers.contains(worker.serial) || loss.second.domains.contains(domain) ||
           (!by_a_stray && std::ranges::all_of(loss.second.lockers, has_ended));
  });
  any_ = !losses_.empty();
}

std::optional<std::string> Strays::lost_domain(const Worker& worker, std::optional<std::uint64_t> peer) {
  if (!any_ || worker.own_work_after == 0 || worker.thread == 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  for (const auto& [loser, loss] : losses_) {
    if (worker.own_work_after < loss.drop) continue;
    if (peer.value_or(loser) == loser && (!loss.had_thread || loss.had_thread(worker.thread)))
      return *loss.domains.begin();
  }
  return std::nullopt;
}

}  // namespace fablock::detail
