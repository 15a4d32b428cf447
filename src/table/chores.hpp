// A peer's chores that their callers could not wait for, such as an erasure behind a long hold. See Holding.
// A life that leaves one undone is not marked as swept by itself, and the peer that marks it takes it up.
#pragma once

#include "platform/signal.hpp"
#include "platform/task_set.hpp"

namespace fablock::detail {

class Peer;
struct Tenure;

// In packed/, which knows every kind of domain. It finishes the erasures that it finds, and waits for
// their holders until it is interrupted.
void erase_leftovers(Peer& peer, const std::shared_ptr<Tenure>& tenure,
                     const std::function<void()>& progressed);

class Chores {
 public:
  static constexpr std::chrono::seconds kWaitAtClose{10};

  explicit Chores(Platform& platform) : platform_(platform) {}

  // Has a task call `turn` for as long as it says that there is more. Each call must soon return. The chore
  // is dropped if the peer has closed, or no task can start, and then this gives false.
  bool adopt(std::function<bool()> turn);
  // Comes before that life marks another as swept.
  void inherit(Peer& peer, const std::shared_ptr<Tenure>& tenure);
  // Waits for them, and drops those that are left after kWaitAtClose. Inherited ones go as soon as they
  // stall.
  void close();
  bool is_closing() const { return closed_at_.load() != kNever; }
  bool any_dropped() const { return dropped_; }

 private:
  // `body` gives false if it leaves its chore undone.
  bool start(std::function<bool()> body);
  bool closed_for(Duration length) const { return platform_.now() - length >= closed_at_.load(); }

  Platform& platform_;
  std::atomic<Time> closed_at_{kNever};
  Signal closing_{platform_};
  std::atomic<std::uint32_t> adopting_{0};
  std::atomic<bool> dropped_{false};
  std::atomic<std::uint64_t> look_due_in_{0};  // The serial of a tenure that is yet to look for leftovers.
  std::atomic<std::uint64_t> looks_{0};        // Counts the tasks for that, of which only the last goes on.
  TaskSet tasks_{platform_};
};

}  // namespace fablock::detail
