// The thread that a peer has for retention, once its region has a policy. See retention/timekeeper.cpp.
#pragma once

#include <mutex>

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

  // Has the thread work for that life from now on. If none can start, a later call tries again.
  void serve(const std::shared_ptr<Tenure>& tenure);
  bool serves(const Tenure& tenure) const;
  // It has a short while for a last round, so that the rows of a brief program get their time.
  void close();

  KnownHolds holds;

 private:
  void run();

  Platform& platform_;
  Peer& peer_;
  Signal changed_{platform_};
  std::atomic<Time> closed_at_{kNever};
  std::atomic<std::uint64_t> served_{0};  // A tenure's serial.
  std::atomic<std::uint32_t> starting_{0};
  std::atomic<bool> has_thread_{false};
  std::mutex mutex_;  // Guards the next.
  std::weak_ptr<Tenure> life_;
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
