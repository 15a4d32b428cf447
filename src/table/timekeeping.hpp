// The thread that a peer has for retention, once its region has a policy. See retention/timekeeper.cpp.
#pragma once

#include "platform/signal.hpp"
#include "table/known_holds.hpp"

namespace fablock::detail {

class Peer;
struct Tenure;

// In retention/, which knows every kind of domain. Each call of the result does one life's next piece of
// work, and gives the time until the one after. The last is told so.
std::function<Duration(bool last)> make_timekeeper(Peer& peer, const std::shared_ptr<Tenure>& tenure);

// Thread-safe.
class Timekeeping {
 public:
  Timekeeping(Platform& platform, Peer& peer) : platform_(platform), peer_(peer) {}

  // The thread then works for each of this peer's lives. If none can start, a later call tries again.
  void start();
  bool has_started() const { return has_thread_; }
  // It has a short while for a last round, so that the rows of a brief program get their time.
  void close();

  KnownHolds holds;

 private:
  void run();

  Platform& platform_;
  Peer& peer_;
  Signal changed_{platform_};
  std::atomic<Time> closed_at_{kNever};
  std::atomic<std::uint32_t> starting_{0};
  std::atomic<bool> has_thread_{false};
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
