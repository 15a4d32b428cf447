#include "table/thread_guards.hpp"

#include <algorithm>

namespace fablock::detail {

std::shared_ptr<GuardCount> ThreadGuards::add(const Peer& peer, const Member& member) {
  auto found = std::ranges::find_if(
      counts_, [&](const auto& count) { return count->peer == &peer && count->is_of(member); });
  if (found == counts_.end()) {
    constexpr std::size_t kIdleCountsKept = 8;
    if (counts_.size() >= kIdleCountsKept)
      std::erase_if(counts_, [](const auto& count) { return count->held == 0; });
    found = counts_.insert(counts_.end(), std::make_shared<GuardCount>(peer, member));
  }
  if ((*found)->held++ == 0) (*found)->told.store(false, std::memory_order_relaxed);
  return *found;
}

GuardCount* ThreadGuards::earliest(const Peer& peer) const {
  const auto found = std::ranges::find_if(
      counts_, [&](const auto& count) { return count->peer == &peer && count->held != 0; });
  return found == counts_.end() ? nullptr : found->get();
}

void ThreadGuards::require_none_revoked(const Peer& peer, const Member& present) const {
  GuardCount* const count = earliest(peer);
  if (count == nullptr || count->is_of(present)) return;
  count->told = true;
  throw Error(Errc::revoked,
              "this thread still has a guard from before its peer was revoked: let go of it first", false);
}

std::shared_ptr<Pin> ThreadGuards::pin(const Peer& peer, const DomainEntry& entry) {
  std::erase_if(pins_, [](const auto& pin) { return !pin->held; });
  return pins_.emplace_back(new Pin{&peer, entry.index, entry.generation});
}

void ThreadGuards::require_not_pinned(const Peer& peer, const DomainEntry& entry) const {
  for (const auto& pin : pins_) {
    if (pin->held && pin->peer == &peer && pin->index == entry.index && pin->generation == entry.generation) {
      fail(Errc::invalid_argument, "this thread holds domain '", entry.name,
           "', so it would wait for itself");
    }
  }
}

}  // namespace fablock::detail
