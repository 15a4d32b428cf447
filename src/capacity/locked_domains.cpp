#include "capacity/locked_domains.hpp"

#include "catalogue/side_by_side.hpp"

namespace fablock::detail {

LockedDomains::~LockedDomains() {
  std::vector<std::shared_ptr<Holding>*> left;
  for (auto& [index, holding] : held_) {
    if (holding) left.push_back(&holding);
  }
  const auto give_back_one = [&](std::size_t i) { give_back(*left[i]); };
  std::ignore = attempt([&] { side_by_side(*tenure_->member, left.size(), give_back_one); });
}

void LockedDomains::give_back(std::shared_ptr<Holding>& holding) const {
  if (!holding) return;
  std::ignore = attempt(
      [&] { holding->give_back(std::min(deadline_, peer_.platform().now() + Holding::kChoresPatience)); });
  holding.reset();
}

std::shared_ptr<Holding> LockedDomains::take_one(const DomainEntry& entry, Time deadline) {
  const SeenThrough seen_through(peer_.platform(), tenure_->member->fabric, deadline_);
  std::shared_ptr<Holding> holding = peer_.open(entry)->bind(tenure_, kNever);
  if (!holding->acquire(deadline)) return nullptr;
  holding->hold().kept_for(kEveryStripe);
  return holding;
}

// Over a network, a window of locks is tried at once. To wait for one while holding later ones could close a
// circle, so those are given back first.
const DomainEntry* LockedDomains::take(std::span<const DomainEntry* const> entries, Duration patience) {
  constexpr std::size_t kNetworkWindow = 64;
  Platform& platform = peer_.platform();
  for (const DomainEntry* entry : entries) give_back(held_[entry->index]);
  // False if the deadline passes.
  const auto take_by = [&](const DomainEntry& entry, Time until) {
    const auto holding = attempt([&] { return take_one(entry, until); });
    return holding.is(Errc::deleted) || (held_.at(entry.index) = *holding) != nullptr;
  };
  while (!entries.empty()) {
    if (peer_.pool().costs().network) {
      const auto window = entries.first(std::min(entries.size(), kNetworkWindow));
      std::vector<char> taken(window.size());
      side_by_side(*tenure_->member, window.size(),
                   [&](std::size_t i) { taken[i] = take_by(*window[i], platform.now()) ? 1 : 0; });
      const auto later = window.subspan(std::ranges::find(taken, 0) - taken.begin());
      side_by_side(*tenure_->member, later.size(),
                   [&](std::size_t i) { give_back(held_.at(later[i]->index)); });
      entries = entries.subspan(window.size() - later.size());
      if (later.empty()) continue;
    }
    if (!take_by(*entries.front(), std::min(deadline_, platform.now() + patience))) return entries.front();
    entries = entries.subspan(1);
  }
  return nullptr;
}

bool LockedDomains::has(const DomainEntry& entry) const {
  const auto found = held_.find(entry.index);
  return found != held_.end() && found->second && found->second->entry().generation == entry.generation;
}

// The unlock proves that this life still held the domain when it was read.
void LockedDomains::release(std::span<const DomainEntry* const> entries,
                            const std::function<void(Holding&)>& last_use) {
  side_by_side(*tenure_->member, entries.size(), [&](std::size_t i) {
    std::shared_ptr<Holding>& held = held_.at(entries[i]->index);
    const SeenThrough seen_through = held->see_through(deadline_);
    last_use(*held);
    const std::shared_ptr<Holding> holding = std::move(held);
    holding->release(holding->hold().grant());
  });
}

}  // namespace fablock::detail
