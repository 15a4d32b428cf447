#include "capacity/locked_domains.hpp"

#include "catalogue/side_by_side.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kTasksInAPause = 1024;

}  // namespace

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

// Over a network, a window of locks is asked for at once, so that their holders all give way together. To
// wait for one while holding later ones could close a circle, so that wait is short, and then those are given
// back. By the time that the windows are long, most writers are waiting, and hold nothing.
const DomainEntry* LockedDomains::take(std::span<const DomainEntry* const> entries, Duration patience) {
  constexpr std::size_t kFirstWindow = 256, kWindowGrowth = 4;
  Platform& platform = peer_.platform();
  const Pool& pool = tenure_->member->pool;
  for (const DomainEntry* entry : entries) give_back(held_[entry->index]);
  // False if the time passes.
  const auto take_within = [&](const DomainEntry& entry, Duration time) {
    const auto holding = attempt([&] { return take_one(entry, std::min(deadline_, platform.now() + time)); });
    return holding.is(Errc::deleted) || (held_.at(entry.index) = *holding) != nullptr;
  };
  for (std::size_t width = kFirstWindow; !entries.empty();) {
    if (pool.costs().network && entries.size() > 1) {
      const auto window = entries.first(std::min(entries.size(), width));
      std::size_t refused = window.size();  // The first that was.
      const auto ask = [&](std::size_t i) {
        if (i < refused && !take_within(*window[i], patience / 3)) refused = std::min(refused, i);
      };
      side_by_side(platform, pool, window.size(), ask, kTasksInAPause);
      const auto later = window.subspan(refused);
      side_by_side(*tenure_->member, later.size(),
                   [&](std::size_t i) { give_back(held_.at(later[i]->index)); });
      entries = entries.subspan(refused);
      width = later.empty() ? width * kWindowGrowth : kFirstWindow;
      if (later.empty()) continue;
    }
    if (!take_within(*entries.front(), patience)) return entries.front();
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
  const auto release_one = [&](std::size_t i) {
    std::shared_ptr<Holding>& held = held_.at(entries[i]->index);
    const SeenThrough seen_through = held->see_through(deadline_);
    last_use(*held);
    const std::shared_ptr<Holding> holding = std::move(held);
    holding->release(holding->hold().grant());
  };
  side_by_side(peer_.platform(), tenure_->member->pool, entries.size(), release_one, kTasksInAPause);
}

}  // namespace fablock::detail
