// A backup's file, written by a thread of its own. So a disk that stalls stops that thread, and the backup
// can still give its locks back.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "fabric/fabric.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// One thread uses it at a time, or the tasks of one. Stores land in order, and only a load or drain() waits
// for them. A store waits only if megabytes are queued. Each wait reports the failure of any earlier store.
class WriteBehind final : public Fabric {
 public:
  // A wait fails with Errc::timeout once `gives_up` says so. That is told for how long the disk has stood
  // still.
  WriteBehind(Platform& platform, Pool& file, std::function<bool(Duration)> gives_up);
  // What is still queued is never written.
  ~WriteBehind() override;

  void drain();

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  // As erase(). It never waits.
  void discard(Address address, std::uint64_t size) override;
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}
  void fence() override {}
  void complete() override {}

 private:
  struct Step {
    AddressRange range;
    bool erases;
  };
  struct Steps {
    std::vector<Step> steps;
    std::vector<std::byte> bytes;  // Those of the stores, end to end.
  };

  void hand_over_and_wait(std::size_t most_queued);
  void run();
  void write(const Steps& batch);

  Platform& platform_;
  Pool& file_;
  const std::unique_ptr<Fabric> fabric_;
  const std::function<bool(Duration)> gives_up_;
  Steps filling_;
  Signal changed_{platform_};
  std::mutex mutex_;         // Guards the next three.
  std::deque<Steps> queue_;  // The first stays there while it is written.
  std::optional<Error> failure_;
  bool closed_ = false;
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
