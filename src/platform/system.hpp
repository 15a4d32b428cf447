#pragma once

#include <csignal>

#include "platform/platform.hpp"

namespace fablock::detail {

// The Platform of a real Linux process.
class SystemPlatform : public Platform {
 public:
  Time now() override;
  bool expired(Time deadline) override;
  void sleep_until(Time time) override;
  void yield() override;
  void step_aside() override;
  void wait_politely(const std::function<void()>& wait) override;
  Duration shorten_slice() override;
  void restore_slice(Duration usual) override;
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) override;
  void pause(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) override;
  void wake(const std::atomic<std::uint32_t>* word) override;
  std::unique_ptr<Activity> start_thread(std::string_view name, std::function<void()> body) override;
  std::unique_ptr<Activity> start_task(std::function<void()> body) override;
  std::unique_ptr<Activity> start_urgent_task(std::function<void()> body) override;
  void run_beside_sockets(const std::function<void()>& body) override;
  bool in_task() override;
  Locals& locals() override;
  std::uint64_t thread_number() override;
  std::function<bool(std::uint64_t)> threads_so_far() override;
  std::uint32_t lifeline() override;
  std::unique_ptr<Activity> watch_exit(const PeerName& peer, std::function<void()> on_exit) override;
  std::vector<JobLock> job_locks() override;
  std::unique_ptr<Activity> watch_forks(const std::function<void()>& before,
                                        const std::function<void()>& after) override;
  ProcessId process() override;
  std::string host_name() override;
  std::uint64_t random() override;
};

Platform& system_platform();

// Stands for the running kernel's boot id, and is never 0.
std::uint64_t this_boot();

// Blocks this thread's signals, but for those of a fault, and gives the mask that was in force.
sigset_t block_signals();

// Whether this thread has a filter of system calls. It may answer a change of scheduling or of limits with
// SIGSYS, as systemd's `~@resources` does, and nothing says whether it will.
bool calls_are_filtered();

}  // namespace fablock::detail
