// A backup's request that the holders whose locks it cannot have should rest for a moment.
//
// It only lets the backup succeed, which still has to see that nothing changed. So a request may be missed,
// and a holder heeds none for long.
//
// The rest of its line says whether the region has ever had a retention policy, so that costs no read.
#pragma once

#include <atomic>

#include "fabric/fabric.hpp"

namespace fablock::detail {

class Layout;
class Member;

bool is_retention_announced(Fabric& fabric, const Layout& layout);
// For the owner of the catalogue's lock. The roster's bell must ring afterwards.
void announce_retention(Fabric& fabric, const Layout& layout);

// For the owner of the catalogue's lock. Destroying it ends the hush.
class HushRequest {
 public:
  explicit HushRequest(Member& member) : member_(member) {}
  HushRequest(const HushRequest&) = delete;
  ~HushRequest();

  // Each call asks anew.
  void ask();

 private:
  Member& member_;
};

// What one life has heard of those.
class Hush {
 public:
  explicit Hush(Member& member) : member_(member) {}

  // A hold notes this as it begins, and heeds only later requests.
  std::uint32_t heard() const { return heard_.load(std::memory_order_relaxed); }
  bool holds_back(std::uint32_t heard_before) const {
    return heard() != heard_before && until_.load() != Time::min();
  }
  // Returns when that hold may go on, or the caller is stopped.
  void wait(std::uint32_t heard_before) const {
    if (holds_back(heard_before)) wait_for_end();
  }

  // For the heartbeat, which reads the line only after a ring and during a hush. It takes a fence between the
  // last two.
  void expect() { expected_ = true; }
  void request();
  void show();

  std::atomic<bool> region_has_retention{false};

 private:
  void wait_for_end() const;

  Member& member_;
  std::atomic<std::uint32_t> heard_{0};
  std::atomic<Time> until_{Time::min()};
  bool expected_ = false;
  std::uint64_t last_ = 0;
  Time last_heard_at_{};
};

}  // namespace fablock::detail
