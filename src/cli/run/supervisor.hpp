// The keeper's thread for processes. It never waits for the fabric while the command can run.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/run/child.hpp"
#include "cli/run/job.hpp"
#include "cli/run/lease.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/reviver.hpp"
#include "platform/signal.hpp"
#include "platform/system.hpp"

namespace fablock::cli {

// How a command's whole tree of processes ended.
struct Ending {
  int status = 0;
  bool executed = true;    // Otherwise it cannot have touched anything.
  bool cut_short = false;  // Some process had to be killed.
};

class Supervisor {
 public:
  // If the front goes while the command runs, the supervisor ends this process.
  Supervisor(const Job& job, const Front& front, Child& child);
  ~Supervisor() { dismiss(); }

  // The front or the command went before the start, and there is an ending. A process has one supervisor.
  static bool wait_is_called_off() { return calling_off().stop_requested(); }
  static std::stop_token calling_off();

  // The lock is still held, and its peer last beat at that time. The command is frozen half a lease later.
  void confirm(BootClock::time_point beat);
  // False, and nothing starts, if it would be frozen at once.
  bool start(const Child::Start& start);
  // Waits until the next confirmation is due, at the longest.
  std::optional<Ending> wait_for_ending();
  // Cuts that wait short. It does not wait for a scan of processes, so any thread may call it.
  void ask_for_confirmation();
  // The latest since the last call, or 0. See platform/job_inquiry.hpp.
  std::uint32_t take_question() { return question_.exchange(0); }
  ProcessTree::Escapes find_escapes(const detail::Cgroup& watched) const {
    return tree_.find_escapes(watched);
  }
  // Kills whatever still runs, and stops watching.
  void dismiss();

 private:
  using Time = BootClock::time_point;

  void watch();
  void wake() const;
  void postpone_revival() const;
  Time next_look(Time now) const;
  void wait_for_event(std::optional<Time> until);
  void read_notices();
  void check_command(Time now);
  void check_front(Time now);
  void heed_enclosing_freeze();
  bool is_told_to_end() const;
  void check_lease(Time now);
  void call_off_wait(int status);
  void kill_tree();
  [[noreturn]] void abandon(detail::Cause cause, int status, std::string_view why);

  const Job& job_;
  const Front& front_;
  Child& child_;
  ProcessTree tree_;
  detail::Descriptor exits_;
  detail::Descriptor timer_;
  Reviver
      reviver_;  // Or a keeper that is stopped with its front would lose the lock under a running command.
  bool suspended_ = false;  // By the terminal's job control, which keeps the lock as it would with flock(1).
  bool owes_continuation_ = false;  // A SIGCONT came while the command was frozen.
  Time front_ran_;
  std::optional<Time> command_ended_;

  detail::Signal news_{detail::system_platform()};  // Of an ending, or that a confirmation is wanted.
  std::uint32_t news_seen_ = 0;
  std::atomic<std::uint32_t> question_ = 0;

  std::mutex mutex_;  // Guards the rest. The thread holds it except while it sleeps.
  std::condition_variable changed_;
  Time freeze_at_;
  bool started_ = false;
  std::optional<Ending> ending_;
  bool dismissed_ = false;
  std::thread thread_;
};

}  // namespace fablock::cli
