// The threads that may still be working for a lost guard after it has been dropped.
//
// Nothing says whom a thread works for. So every thread that existed at the drop is a *stray*, whose changes
// are refused, unless it had shown by then that it has work of its own: it had asked for a lock, or had
// opened a table or made a change while the process had no guard open. The thread that drops the guard is
// none either. They are all freed when the thread that had locked the guard gets another, or any thread gets
// that domain.
// Once every such locker has ended, a grant to any thread that is no stray does that.
//
// journal/strays.md has the argument.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "platform/caller.hpp"

namespace fablock::detail {

struct OpenGuard;

// Of one process on one region. Thread-safe. While there are none, each call costs a load or two.
class Strays {
 public:
  // Of any region.
  static bool may_exist() { return drops != 0; }

  // Just before a lost guard stops being open. If `more_follow`, other lost guards go on fencing the process.
  void note_drop(Platform& platform, const OpenGuard& guard, bool more_follow) noexcept;
  // A stray cannot free itself by this, on any region.
  void note_own_work(Worker& worker) {
    if (!worker.has_own_work() && !lost_domain(worker)) worker.own_work_after = drops.load();
  }
  void note_grant(Worker& worker, const std::string& domain) {
    if (any_) free_after_grant(worker, domain);
    note_own_work(worker);
  }

  bool any() const { return any_; }
  // For a stray, the domain of a guard that it may work for. With a peer's serial, only its guards count.
  std::optional<std::string> lost_domain(const Worker& worker, std::optional<std::uint64_t> peer = {});

 private:
  struct Loss {
    std::set<std::string> domains;
    std::map<std::uint64_t, std::weak_ptr<Worker>> lockers;  // By serial, unless they had ended.
    std::function<bool(std::uint64_t)> had_thread;           // At the last drop.
    std::uint64_t drop = 0;                                  // That one's number.
  };

  void free_after_grant(const Worker& worker, const std::string& domain);

  static inline constinit std::atomic<std::uint64_t> drops{0};  // On all regions.

  std::atomic<bool> any_{false};
  std::mutex mutex_;
  std::map<std::uint64_t, Loss> losses_;  // By the serial of the peer.
};

}  // namespace fablock::detail
