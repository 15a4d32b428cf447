// Many domains' locks at once, as one life holds them for a backup. It leaves each as it found it, and waits
// for no reader.
// Whatever the deadline is, a server that is silent for longer than a failover fails these with
// Errc::timeout.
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

  // Null if the call's deadline passes. Fails with Errc::deleted if the domain is gone.
  std::shared_ptr<Holding> take_one(const DomainEntry& entry, Call call);

  // Takes them in that order, passing over any that has been deleted. Gives the first that it has waited
  // for in vain. `patience` is for each holder, so it keeps its place in a queue that moves.
  const DomainEntry* take(std::span<const DomainEntry* const> entries, Duration patience);
  // The first lock may come at once, by luck, and show nothing of the holds. This is not for a backup's
  // first round, or one slow holder would keep every writer waiting.
  void expect_holds_of(Duration hold) { usual_hold_ = std::max(usual_hold_, hold); }
  // For the other locks, once the first has taken so long. If one is as slow, less would only waste rounds.
  Duration patience_after(Duration wait) const { return std::max(2 * wait, 4 * usual_hold_); }
  bool has(const DomainEntry& entry) const;

  // Calls `last_use` for each, in order, and unlocks it.
  void release(std::span<const DomainEntry* const> entries, const std::function<void(Holding&)>& last_use);

 private:
  bool take_within(const DomainEntry& entry, Duration patience);
  std::size_t take_together(std::span<const DomainEntry* const> window, Duration patience);
  void give_back(const std::vector<std::shared_ptr<Holding>*>& places) const;
  void give_back(std::span<const DomainEntry* const> entries);

  Peer& peer_;
  std::shared_ptr<Tenure> tenure_;
  const Time deadline_;
  Duration usual_hold_{};  // In the slowest queue that it has stood in, or been told of.
  std::map<DomainIndex, std::shared_ptr<Holding>> held_;
};

// Runs `body` while no domain is being made or deleted, and no such change that can be finished is half done.
void with_still_catalogue(LockTable& locks, Time deadline, const std::function<void()>& body);

}  // namespace fablock::detail
