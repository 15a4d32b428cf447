// Closing a peer's submitter: it flushes, stops its tasks, and ends the jobs that are left.
#include <iostream>

#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{50};
constexpr int kAccessesOfATask = 32;
constexpr std::chrono::microseconds kWaitForAHelper{100};

}  // namespace

// It waits only by joining, as a destructor must.
std::uint64_t Submitter::await_last_rows() {
  if (backlog.pending(Lock(backlog)) == 0) return 0;
  std::ignore = attempt([&] { platform_.start_task([this] { wait_for({}, begin_closing()); }); });
  return backlog.pending(Lock(backlog));
}

void Submitter::close() {
  await_last_rows();
  stopping_ = true;
  request_stop(closing_);
  exit_hook_.reset();
  for (Exchange& exchange : exchanges_) exchange.stop();
  wind_down();
  for (Exchange& exchange : exchanges_) exchange.close(closed_error());
  wind_down();

  decltype(columns_) columns;
  Losses unseen;
  {
    Lock lock(backlog);
    for (const auto& [index, column] : columns_) {
      give_up_returned(lock, *column, closed_error());
      column->waiting.remove_if(
          [&, &column = column](const auto& job) { return job->part.column != column.get(); });
    }
    for (const auto& [index, column] : columns_) backlog.refuse(lock, column->waiting, closed_error());
    columns.swap(columns_);
    unseen = backlog.losses(lock).take_unseen();
  }
  if (unseen.first) std::cerr << "fablock: a table was closed, and " << unseen.describe() << '\n';
}

// Ending the life under the tasks would leave their columns dirty. So a server that answers is waited for,
// however slowly, and only a silent one is given up. A task that waits for another peer's lock, as a repair
// may, is ended at last in the same way.
void Submitter::wind_down() {
  std::atomic<std::uint32_t> finished{0};
  const auto watch = [&] {
    const Time began = platform_.now();
    for (Time heard = began; finished == 0 || helpers_ != 0;) {
      platform_.wait(finished, 0, platform_.now() + kBetweenLooks);
      if (finished != 0) platform_.sleep_until(platform_.now() + kWaitForAHelper);
      const auto tenure = attempt([&] { return peer_.tenure(Time::min()); });
      if (!tenure) continue;
      Member& member = *(*tenure)->member;
      const Time now = platform_.now();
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
    if (!tasks_.idle() || helpers_ != 0)
      std::ignore = attempt([&] { watchdog = platform_.start_task(watch); });
    tasks_.join();
    finished = 1;
    platform_.wake(&finished);
  } while (!tasks_.idle() || helpers_ != 0);
}

}  // namespace fablock::detail
