// Closing a peer's submitter: it flushes, stops its tasks, and ends the jobs that are left.
#include <iostream>

#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{50};
constexpr int kAccessesOfATask = 32;
constexpr std::chrono::microseconds kWaitForAHelper{100};
// Made as the library is loaded, since a close runs in a destructor, and memory may be short by then.
const Error& kClosed = *new Error(closed_error());

}  // namespace

// It waits only by joining, as a destructor must.
std::uint64_t Submitter::await_last_rows() {
  if (queue.backlog.pending(Lock(context.mutex)) == 0) return 0;
  std::ignore =
      attempt([&] { context.platform.start_task([this] { queue.wait_for({}, queue.begin_closing()); }); });
  return queue.backlog.pending(Lock(context.mutex));
}

void Submitter::close() {
  await_last_rows();
  context.stop();
  exit_hook_.reset();
  for (Path* path : paths_) path->stop();
  join_tasks();
  for (Path* path : paths_) path->close(kClosed);
  join_tasks();
  const LossCount unseen = queue.close(kClosed);
  if (unseen.first && given_up_to != queue.backlog.last_serial())
    std::cerr << "fablock: a table was closed, and " << unseen.describe() << '\n';
}

// Ending the life under the tasks would leave their columns dirty. So a server that answers is waited for,
// however slowly, and only a silent one is given up. A task that waits for another peer's lock, as a repair
// may, is ended at last in the same way.
void Submitter::join_tasks() {
  std::atomic<std::uint32_t> finished{0};
  const auto watch = [&] {
    const Time began = context.platform.now();
    for (Time heard = began; finished == 0 || helpers_ != 0;) {
      context.platform.wait(finished, 0, context.platform.now() + kBetweenLooks);
      if (finished != 0) context.platform.sleep_until(context.platform.now() + kWaitForAHelper);
      const auto tenure = attempt([&] { return context.peer.tenure(Time::min()); });
      if (!tenure) continue;
      Member& member = *(*tenure)->member;
      const Time now = context.platform.now();
      if (member.fabric.trouble().empty()) heard = now;
      const Duration for_a_lock = kCloseTimeout + kAccessesOfATask * member.pool.costs().access;
      if (now - heard < kLongestSilence && now - began < for_a_lock) continue;
      member.fabric.shut();
      (*tenure)->locks.shut();
    }
  };
  do {
    std::unique_ptr<Activity> watchdog;
    finished = 0;
    if (!context.tasks.idle() || helpers_ != 0)
      std::ignore = attempt([&] { watchdog = context.platform.start_task(watch); });
    context.tasks.join();
    finished = 1;
    context.platform.wake(&finished);
  } while (!context.tasks.idle() || helpers_ != 0);
}

}  // namespace fablock::detail
