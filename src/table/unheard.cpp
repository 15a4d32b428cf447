#include "table/unheard.hpp"

#include <algorithm>

#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

struct Unheard {
  struct Loss {
    std::shared_ptr<const ProcessGuards> region;
    std::uint64_t life;  // LifeGuards::serial.
    GuardNumber number;
    std::string domain;
  };

  std::mutex mutex;
  std::list<Loss> losses;
};

}  // namespace

void note_unheard(const OpenGuard& guard) noexcept try {
  const Caller::Pointer locker = guard.caller.lock();
  if (!guard.watched || !locker) return;
  auto& [mutex, losses] = locker->get<Unheard>();
  const std::lock_guard lock(mutex);
  losses.push_back({guard.id.life->process, guard.id.life->serial, guard.id.number, guard.id.domain});
} catch (const std::bad_alloc&) {
  // The guard must close all the same.
}

void note_heard(Platform& platform, const GuardId* only) noexcept try {
  if (!Strays::may_exist()) return;
  auto& [mutex, losses] = Caller::current(platform)->get<Unheard>();
  const std::lock_guard lock(mutex);
  losses.remove_if([&](const Unheard::Loss& loss) {
    return only == nullptr || (loss.life == only->life->serial && loss.number == only->number);
  });
} catch (const std::bad_alloc&) {
  // A caller that has no record has nothing in it.
}

std::optional<std::string> take_unheard(const Peer& peer, std::span<const Guard> won) try {
  if (!Strays::may_exist()) return std::nullopt;
  std::optional<std::string> domain;
  auto& [mutex, losses] = Caller::current(peer.platform())->get<Unheard>();
  const std::lock_guard lock(mutex);
  const auto is_here = [&](const Unheard::Loss& loss) { return loss.region == peer.process_guards(); };
  for (Unheard::Loss& loss : losses) {
    const auto is_it = [&](const Guard& guard) {
      return Access::holding(guard)->entry().name == loss.domain;
    };
    if (is_here(loss) && !was_told(peer.platform(), loss.life) && std::ranges::none_of(won, is_it))
      domain = std::move(loss.domain);
  }
  losses.remove_if(is_here);
  return domain;
} catch (const std::bad_alloc&) {
  return std::nullopt;  // As above.
}

}  // namespace fablock::detail
