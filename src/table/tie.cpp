#include "table/tie.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {

using namespace std::chrono_literals;

void end_life(Member& member) {
  member.over = true;
  member.fabric.shut();
}

void Tie::enter() {
  if (refusal_) throw Error(*refusal_);
  const std::lock_guard lock(mutex_);
  if (unlocking_.stop_requested()) fail(Errc::not_held, "the column is tied to a guard that holds no lock");
  ++calls_;
}

void Tie::add(std::unique_ptr<Pending> work) {
  const std::lock_guard lock(mutex_);
  if (pending_.size() >= forget_at_) forget_ended();
  pending_.push_back(std::move(work));
}

void Tie::forget_ended() {
  std::erase_if(pending_, [this](const auto& work) { return work->has_ended(*this); });
  forget_at_ = 2 * pending_.size() + 8;
}

void Tie::outlast(DomainIndex column, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  grants_[column] = std::max(grants_[column], epoch);
}

void Tie::decided(DomainIndex column, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (const auto grant = grants_.find(column); grant != grants_.end() && grant->second <= epoch)
    grants_.erase(grant);
}

void Tie::cancel(Member& member) {
  request_stop(unlocking_);
  std::ignore = is_decided(member);
}

bool Tie::close(Member& member) {
  Platform& platform = member.platform;
  request_stop(unlocking_);
  const Time began = platform.now();
  Time heard = began;
  for (Duration nap = 10us; !is_decided(member); nap = std::min<Duration>(2 * nap, 5ms)) {
    platform.mark("tie.waits", index);
    const Time now = platform.now();
    if (member.fabric.trouble().empty()) heard = now;
    is_only_slow_ = is_only_slow_ && heard == now;
    if (now - (is_only_slow_ ? began : heard) > patience::kRelease) return false;
    platform.sleep_until(now + nap);
  }
  return true;
}

bool Tie::is_decided(Member& member) {
  const Result<bool> decided = attempt([&] { return all_decided(member); });
  if (decided) return *decided;
  if (!decided.is(Errc::timeout) && !decided.is(Errc::revoked)) end_life(member);
  return decided.is(Errc::revoked);
}

// Fails with Errc::revoked if some work is undecided and the life can write no more, not even the release.
bool Tie::all_decided(Member& member) {
  const ScopedDeadline bounded(member.fabric, member.platform.now());
  is_only_slow_ = false;
  std::unique_lock lock(mutex_);
  const bool calls_left = calls_ == 0;
  lock.unlock();
  if (calls_left) {
    for (const auto& work : pending_) work->cancel();
    forget_ended();
    if (!grants_.empty()) member.fabric.complete();
    std::erase_if(grants_, [&](const auto& grant) {
      return read_record(member.fabric, member.layout, grant.first).holder_epoch() > grant.second;
    });
    if (pending_.empty() && grants_.empty()) return true;
  }
  member.fabric.complete();
  is_only_slow_ =
      calls_left && grants_.empty() && std::ranges::all_of(pending_, &Pending::may_outlast_unlock);
  return false;
}

}  // namespace fablock::detail
