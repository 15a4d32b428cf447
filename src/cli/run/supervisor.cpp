#include "cli/run/supervisor.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <sysexits.h>

#include "cli/output.hpp"
#include "cli/run/own_seat.hpp"
#include "cli/signals.hpp"
#include "platform/proc.hpp"
#include "platform/run_names.hpp"

namespace fablock::cli {
namespace {

using detail::Cause;
using detail::Duration;

// How long processes that the command leaves behind have to finish, such as the `tee` of `> >(tee log)`.
constexpr std::chrono::seconds kStragglersGrace{1};
// How long the other thread has to withdraw its request and leave, once its wait is called off.
constexpr std::chrono::seconds kLongestWithdrawal{2};
constexpr std::chrono::seconds kLongestUnconfirmed{1};
// A frozen command may be a peer itself, whose far shorter lease runs from the region's return.
constexpr std::chrono::milliseconds kLookWhileFrozen{5};
constexpr std::chrono::milliseconds kLookAfterThaw{100};
constexpr int kLooksInALease = 8;

std::stop_source called_off;

detail::Descriptor open_timer() {
  detail::Descriptor timer(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  if (!timer) detail::fail_errno("timerfd");
  return timer;
}

bool ignores(pid_t process, int signal) {
  return (detail::read_stat(process).value_or(detail::ProcessStat{}).ignored >> (signal - 1) & 1) != 0;
}

// Not if it came ignored, as under nohup(1).
bool asks_to_end(int signal) {
  return (signal == SIGTERM || signal == SIGINT || signal == SIGHUP || signal == SIGQUIT) &&
         !ignores(getpid(), signal);
}

// Standard error may be a pipe that is full, or a terminal that is held. While it is, further lines are
// dropped.
void complain_aside(std::string_view message) {
  static constinit std::atomic<bool> writing{false};
  if (writing.exchange(true)) return;
  const auto say = [line = complaint(message)] {
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
    writing = false;
  };
  try {
    std::thread thread(say);
    pthread_setname_np(thread.native_handle(),
                       "fablock-say");  // Its maker's name says that a tree is frozen.
    thread.detach();
  } catch (const std::system_error&) {
    writing = false;
  }
}

}  // namespace

Supervisor::Supervisor(const Job& job, const Front& front, Child& child)
    : job_(job),
      front_(front),
      child_(child),
      tree_(front.cgroup),
      exits_(open_signal_descriptor(signal_set({SIGCHLD}))),
      timer_(open_timer()),
      thread_([this] { watch(); }) {}

void Supervisor::dismiss() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    dismissed_ = true;
    kill_tree();
  }
  changed_.notify_all();
  wake();
  thread_.join();
}

std::stop_token Supervisor::calling_off() { return called_off.get_token(); }

void Supervisor::confirm(Time beat) {
  const std::scoped_lock lock(mutex_);
  freeze_at_ = beat + job_.lease() / 2;
  if (tree_.frozen() && BootClock::now() < freeze_at_) wake();
}

bool Supervisor::start(const Child::Start& start) {
  const std::scoped_lock lock(mutex_);
  front_ran_ = BootClock::now();
  if (front_ran_ >= freeze_at_) return false;
  started_ = true;
  postpone_revival();
  child_.start(start);
  wake();
  return true;
}

std::optional<Ending> Supervisor::wait_for_ending() {
  std::unique_lock lock(mutex_);
  const Duration longest = tree_.frozen() ? kLookWhileFrozen : Duration(kLongestUnconfirmed);
  lock.unlock();
  news_.wait(news_seen_, Deadline::Clock::now() + std::min(job_.lease() / kLooksInALease, longest));
  news_seen_ = news_.ticket();
  lock.lock();
  return ending_;
}

void Supervisor::ask_for_confirmation() { news_.raise(); }

void Supervisor::watch() {
  std::unique_lock lock(mutex_);
  while (!dismissed_) {
    if (started_) heed_enclosing_freeze();
    read_notices();
    const Time now = BootClock::now();
    check_command(now);
    if (ending_) break;
    if (started_) {
      postpone_revival();
      check_lease(now);
      check_front(now);
    }
    const std::optional<Time> until = started_ ? std::optional(next_look(now)) : std::nullopt;
    lock.unlock();
    wait_for_event(until);
    lock.lock();
  }
  pthread_setname_np(pthread_self(), detail::kEndedName);
  news_.raise();
  // The release may wait a whole lease for a silent server.
  while (!dismissed_ && !wait_is_called_off() && !is_told_to_end()) {
    lock.unlock();
    wait_for_event(std::nullopt);
    lock.lock();
  }
  if (changed_.wait_for(lock, kLongestWithdrawal, [this] { return dismissed_; })) return;
  if (wait_is_called_off()) abandon(Cause::left, ending_.value_or(Ending{EX_SOFTWARE}).status, {});
  abandon(Cause::link_lost, EX_TEMPFAIL, "the region does not answer");
}

// A keeper that an enclosing `fablock run` has frozen must not stay revived: it would take that for a stop of
// its front, or thaw its command. If it stops just after the thaw, its front continues it.
void Supervisor::heed_enclosing_freeze() {
  if (!is_stopped(static_cast<pid_t>(front_.owner.process.number)) || !is_in_a_frozen_tree(getpid())) return;
  reviver_.postpone(Duration::zero());
  raise(SIGSTOP);
  front_ran_ = BootClock::now();
}

bool Supervisor::is_told_to_end() const {
  for (Notice notice;;) {
    const ssize_t size = read(front_.notices.get(), &notice, sizeof notice);
    if (size <= 0 || asks_to_end(notice.signal)) return size >= 0;
  }
}

void Supervisor::wake() const { kill(getpid(), SIGCHLD); }

// Later than the next look, and well before the command is due to be frozen.
void Supervisor::postpone_revival() const { reviver_.postpone(2 * job_.lease() / kLooksInALease); }

Supervisor::Time Supervisor::next_look(Time now) const {
  Time next = now + job_.lease() / kLooksInALease;
  if (freeze_at_ > now) next = std::min(next, freeze_at_);
  if (tree_.thawed_lately() && !suspended_) next = std::min(next, now + kLookAfterThaw);
  if (command_ended_) next = std::min(next, *command_ended_ + kStragglersGrace);
  return next;
}

// The timer goes off as the machine resumes, if its time has passed in a suspend.
void Supervisor::wait_for_event(std::optional<Time> until) {
  const auto nanoseconds = until.value_or(Time()).time_since_epoch().count();
  const itimerspec alarm{.it_interval = {},
                         .it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &alarm, nullptr);
  std::array<pollfd, 3> events{
      {{exits_.get(), POLLIN, 0}, {front_.notices.get(), POLLIN, 0}, {timer_.get(), POLLIN, 0}}};
  poll(events.data(), events.size(), -1);
  signalfd_siginfo signal{};
  if (read(exits_.get(), &signal, sizeof signal) <= 0 || signal.ssi_code != SI_QUEUE) return;
  question_ = static_cast<std::uint32_t>(signal.ssi_int);
  ask_for_confirmation();
}

void Supervisor::read_notices() {
  for (Notice notice;;) {
    const ssize_t size = read(front_.notices.get(), &notice, sizeof notice);
    if (size < 0) return;
    if (size == 0 && !started_) return call_off_wait(EX_TEMPFAIL);
    if (size == 0) abandon(Cause::exited, EX_TEMPFAIL, {});
    if (is_job_control_stop(notice.signal)) suspended_ = true;
    if (notice.signal == SIGCONT) suspended_ = false;
    const bool outlasts_hangup = notice.signal == SIGHUP && ignores(child_.id(), SIGHUP);
    if (tree_.frozen() && asks_to_end(notice.signal) && !outlasts_hangup)
      abandon(Cause::link_lost, EX_TEMPFAIL, "the region does not answer");
    if (is_job_control_stop(notice.signal)) owes_continuation_ = false;
    if (tree_.frozen() && notice.signal == SIGCONT) {
      owes_continuation_ = true;
      continue;
    }
    // Before the start, the signal may be older than the command's process.
    if (!started_ || !notice.to_group || !child_.is_in_group(front_.group)) child_.signal(notice.signal);
  }
}

void Supervisor::check_command(Time now) {
  child_.reap();
  const std::optional<int> status = child_.status();
  if (!status) return;
  if (!started_) return call_off_wait(*status);
  if (!command_ended_) command_ended_ = now;
  const bool all_gone = tree_.empty();
  if (all_gone || now - *command_ended_ >= kStragglersGrace) {
    kill_tree();
    ending_ = Ending{.status = *status, .executed = !child_.failed_to_execute(), .cut_short = !all_gone};
  }
}

// A stopped `fablock run` is a paused peer, and loses its lock like any other.
void Supervisor::check_front(Time now) {
  if (suspended_ || !is_stopped(static_cast<pid_t>(front_.owner.process.number))) front_ran_ = now;
  if (now - front_ran_ > job_.lease()) abandon(Cause::silent, EX_TEMPFAIL, "fablock run was stopped");
}

// Cut off from the fabric, this peer will be revoked when its lease ends and cannot be told. The command must
// have stopped by then. But a slow fabric looks the same and takes nobody's lock, so stopping is not killing.
void Supervisor::check_lease(Time now) {
  if (now < freeze_at_) {
    tree_.thaw();
    if (std::exchange(owes_continuation_, false)) child_.signal(SIGCONT);
    // Otherwise somebody wants the job stopped.
    if (tree_.thawed_lately() && !suspended_ && !is_stopped(static_cast<pid_t>(front_.owner.process.number)))
      tree_.continue_imitators();
    return;
  }
  const bool told = tree_.frozen();
  tree_.freeze(job_.lease() / kLooksInALease);
  if (told || !tree_.frozen()) return;
  complain_aside(
      fmt::format("the lock on {} is in doubt, so the command is frozen until it is confirmed", job_.domain));
  ask_for_confirmation();
}

// Revoking the life would be quicker, but a grant that crossed the revocation would leave the domain dirty.
void Supervisor::call_off_wait(int status) {
  child_.signal(SIGKILL);
  ending_ = Ending{.status = status, .executed = false};
  called_off.request_stop();
}

void Supervisor::kill_tree() {
  child_.signal(SIGKILL);  // Without waiting for a scan of /proc.
  tree_.kill();
}

// The other thread may be waiting for the lock or for the fabric, so the process ends from here.
void Supervisor::abandon(Cause cause, int status, std::string_view why) {
  pthread_setname_np(pthread_self(), detail::kEndedName);
  kill_tree();
  give_up_seat(job_, front_.owner, cause);
  if (!why.empty()) report_loss(job_, why);
  _exit(status);
}

}  // namespace fablock::cli
