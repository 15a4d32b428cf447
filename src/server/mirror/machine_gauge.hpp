// Measures the machine that this process runs on. A thread that only naps finds the stalls, so a mirror's own
// work does not count as one, and a leader's figures can be compared with a follower's. Thread-safe.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "server/mirror/work_shares.hpp"

namespace fablock::detail::server::mirror {

class MachineGauge {
 public:
  MachineGauge();
  MachineGauge(const MachineGauge&) = delete;
  ~MachineGauge();

  MachineTimes read(std::uint32_t stripe, const MirrorWork& work);

 private:
  void nap();
  // The caller holds the mutex.
  void count_stall();

  std::mutex mutex_;
  std::condition_variable stop_;
  bool stopping_ = false;
  Time due_ = std::chrono::steady_clock::now();  // The thread should be awake by then.
  MachineTimes times_;
  WorkShares shares_;
  std::thread thread_;
};

}  // namespace fablock::detail::server::mirror
