// Many domains' locks at once, as one life holds them for a backup. It leaves each as it found it.
#pragma once

#include "table/open_domain.hpp"

namespace fablock::detail {

class LockedDomains {
 public:
  // `deadline` is the whole call's.
  LockedDomains(Peer& peer, std::shared_ptr<Tenure> tenure, Time deadline)
      : peer_(peer), tenure_(std::move(tenure)), deadline_(deadline) {}
  LockedDomains(const LockedDomains&) = delete;
  ~LockedDomains();

  // Null if the deadline passes. Fails with Errc::deleted if the domain is gone.
  std::shared_ptr<Holding> take_one(const DomainEntry& entry, Time deadline);

  // Takes them in that order, passing over any that has been deleted. Gives the first that it has waited
  // for in vain. `patience` is for each.
  const DomainEntry* take(std::span<const DomainEntry* const> entries, Duration patience);
  bool has(const DomainEntry& entry) const;

  // Calls `last_use` for each, in order, and unlocks it.
  void release(std::span<const DomainEntry* const> entries, const std::function<void(Holding&)>& last_use);

 private:
  void give_back(std::shared_ptr<Holding>& holding) const;

  Peer& peer_;
  std::shared_ptr<Tenure> tenure_;
  const Time deadline_;
  std::map<DomainIndex, std::shared_ptr<Holding>> held_;
};

}  // namespace fablock::detail
