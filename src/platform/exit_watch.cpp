#include "platform/exit_watch.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <array>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"
#include "platform/job.hpp"
#include "platform/lifeline.hpp"
#include "platform/slice.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::string_view kThreadName = "fablock-exit";

class LifelineWatch : public Activity {
 public:
  LifelineWatch(Platform& platform, Lifeline lifeline, const std::function<void()>& on_exit)
      : platform_(platform),
        lifeline_(std::move(lifeline)),
        thread_(platform.start_thread(kThreadName, [this, on_exit] { watch(on_exit); })) {}
  // One shake could come just before the thread sleeps.
  ~LifelineWatch() override {
    for (stopping_ = true; waiting_; platform_.yield()) lifeline_.shake();
  }

 private:
  void watch(const std::function<void()>& on_exit) {
    shorten_own_slice();  // Or it may queue behind the very thread that unmaps the dead process.
    while (!stopping_ && !lifeline_.cut()) lifeline_.wait();
    waiting_ = false;
    if (!lifeline_.cut()) return;
    on_exit();
    lifeline_.shake();  // The kernel wakes only one watcher.
  }

  Platform& platform_;
  const Lifeline lifeline_;
  std::atomic<bool> stopping_{false};
  std::atomic<bool> waiting_{true};
  const std::unique_ptr<Activity> thread_;
};

class ProcessWatch : public Activity {
 public:
  ProcessWatch(Platform& platform, Descriptor process, const std::function<void()>& on_exit)
      : process_(std::move(process)),
        thread_(platform.start_thread(kThreadName, [this, on_exit] { watch(on_exit); })) {}
  ~ProcessWatch() override { eventfd_write(stop_.get(), 1); }

 private:
  static Descriptor new_event() {
    Descriptor event(eventfd(0, EFD_CLOEXEC));
    if (!event) fail_errno("eventfd");
    return event;
  }

  void watch(const std::function<void()>& on_exit) {
    std::array<pollfd, 2> events{{{process_.get(), POLLIN, 0}, {stop_.get(), POLLIN, 0}}};
    while (poll(events.data(), events.size(), -1) < 0 && errno == EINTR) continue;
    if (events[0].revents != 0) on_exit();
  }

  const Descriptor process_;
  const Descriptor stop_ = new_event();
  const std::unique_ptr<Activity> thread_;
};

}  // namespace

std::unique_ptr<Activity> start_exit_watch(Platform& platform, const PeerName& peer,
                                           const std::function<void()>& on_exit) {
  const std::optional<JobName> job = JobName::of_peer(peer);
  if (std::optional<Lifeline> found = job ? std::nullopt : Lifeline::find(peer.process, peer.lifeline)) {
    return std::make_unique<LifelineWatch>(platform, *std::move(found), on_exit);
  }
  const pid_t process = job ? job->keeper() : static_cast<pid_t>(peer.process.number);
  if (Descriptor handle{static_cast<int>(syscall(SYS_pidfd_open, process, 0))}) {
    return std::make_unique<ProcessWatch>(platform, std::move(handle), on_exit);
  }
  if (errno == ESRCH) on_exit();
  return std::make_unique<Activity>();
}

}  // namespace fablock::detail
