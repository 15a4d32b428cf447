#include "table/open_domains.hpp"

#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

// Null if its destructor is waiting for the mutex.
std::shared_ptr<OpenDomain> share(OpenDomain* domain) {
  return domain == nullptr ? nullptr : domain->weak_from_this().lock();
}

}  // namespace

std::shared_ptr<OpenDomain> OpenDomains::find_or_make(Peer& peer, const DomainEntry& entry) {
  std::shared_ptr<OpenDomain> known;  // Outlives the mutex, which its destructor takes.
  const std::lock_guard lock(mutex_);
  OpenDomain*& place = groups_[entry.index / kGroupSize][entry.index % kGroupSize];
  known = share(place);
  if (known && known->entry().generation == entry.generation) return known;
  if (known && known->entry().generation < entry.generation) known->note_gone();
  auto made = std::make_shared<OpenDomain>(peer.shared_from_this(), entry);
  place = made.get();
  return made;
}

void OpenDomains::forget(const OpenDomain& domain) {
  const std::lock_guard lock(mutex_);
  const DomainIndex index = domain.entry().index;
  const auto group = groups_.find(index / kGroupSize);
  if (group == groups_.end() || group->second[index % kGroupSize] != &domain) return;
  group->second[index % kGroupSize] = nullptr;
  if (group->second == Group{}) groups_.erase(group);
}

std::vector<std::shared_ptr<OpenDomain>> OpenDomains::all() {
  std::vector<std::shared_ptr<OpenDomain>> all;
  const std::lock_guard lock(mutex_);
  all.reserve(groups_.size() * kGroupSize);
  for (const auto& [number, group] : groups_) std::ranges::transform(group, std::back_inserter(all), share);
  std::erase(all, nullptr);
  return all;
}

}  // namespace fablock::detail
