#include "sim/process.hpp"

#include "platform/fail.hpp"
#include "sim/device.hpp"
#include "sim/net/client.hpp"
#include "sim/net/servers.hpp"
#include "sim/path.hpp"
#include "sim/platform.hpp"
#include "table/assemble.hpp"

namespace fablock::sim {

Process::Process(Core& core, std::uint32_t number, std::uint32_t host)
    : core_(core), number_(number), host_(host), platform_(make_platform(core, *this)) {
  state_latency(core.options.stated_latency);
}

void Process::state_latency(std::optional<detail::Latency> latency) {
  stated_latency_ = latency;
  ever_remote_ |= latency.has_value();
}

std::shared_ptr<detail::Pool> Process::pool() {
  return core_.servers ? open_served_pool(core_, *this) : make_pool(core_, *this);
}

Result<Table> Process::open(const OpenOptions& options) {
  return detail::attempt([&] { return detail::open_table(*platform_, pool(), *core_.protocol, options); });
}

Thread& Process::spawn(std::string_view name, Action body) {
  return core_.scheduler.start(name, core_.scheduler.now(), [this, body = std::move(body)] {
    stay_while_paused();
    try {
      // A task may be what would tell others of the death.
      if (alive_ || core_.scheduler.current().core != nullptr) body();
    } catch (...) {
      if (alive_) throw;
    }
  });
}

void Process::sleep_until(Time time) {
  while (alive_ && core_.scheduler.now() < time) wait(nullptr, time);
  stop_if_dead();
}

void Process::stop_if_dead() const {
  if (!alive_) throw Killed{};
}

void Process::kill(Fate fate) {
  if (!std::exchange(alive_, false)) return;
  core_.timeline.add(number_, "KILLED");
  if (core_.device) core_.device->crash(number_, fate);
  resume();
  // In the order of their waits, since that of addresses would not replay.
  std::vector<Waiter> waiters;
  for (const auto& [address, waiter] : waiting_) waiters.push_back(waiter);
  std::ranges::sort(waiters, {}, &Waiter::number);
  for (const Waiter& waiter : waiters) core_.scheduler.wake(*waiter.thread);
  if (core_.servers) core_.servers->wires().rouse(number_);
  if (number_ < core_.exited.size()) core_.exited[number_] = true;
  for (const Core::ExitWatch* watch : std::vector(core_.exit_watches)) {
    if (watch->process == number_) watch->on_exit();
  }
}

void Process::pause() {
  if (!alive_) return;
  core_.timeline.add(number_, "PAUSED");
  paused_ = true;
}

void Process::pause_for(Duration duration) {
  pause();
  // It waits on the process, so that a kill ends it early and shutting down takes no time.
  core_.scheduler.start("timer", core_.scheduler.now(), [this, end = core_.scheduler.now() + duration] {
    if (paused_) core_.scheduler.wait(held_, end);
    if (core_.scheduler.now() >= end) resume();
  });
}

void Process::resume() {
  if (!std::exchange(paused_, false)) return;
  if (alive_) core_.timeline.add(number_, "RESUMED");
  core_.scheduler.wake_all(held_);
}

void Process::revoke() { core_.revoke(identity_.seat, identity_.life); }

void Process::cut_link() {
  core_.timeline.add(number_, "LINK CUT");
  core_.servers ? core_.servers->wires().reset(number_) : core_.device->cut_links(number_);
}

void Process::cut_off_for(Duration duration) {
  core_.timeline.add(number_, "CUT OFF");
  core_.servers->wires().cut(number_, kAnyMachine, duration);
  core_.servers->wires().cut(kAnyMachine, number_, duration);
}

void Process::at_step(std::uint64_t count, Action action, std::string_view thread) {
  auto matches = [this, count, thread = std::string(thread)](const Step& /*step*/) mutable {
    return core_.scheduler.current().name.starts_with(thread) && count-- == 0;
  };
  step_triggers_.push_back({std::move(matches), std::move(action)});
}

void Process::before_read(Address line, Action action) { before(Step::read, line, std::move(action)); }

void Process::before_write(Address line, Action action) { before(Step::store, line, std::move(action)); }

void Process::before(Step::Kind kind, Address line, Action action) {
  step_triggers_.push_back(
      {[=](const Step& step) { return step.kind == kind && step.address == line; }, std::move(action)});
}

void Process::at_mark(std::string_view branch, Action action) {
  mark_triggers_.push_back(
      {[wanted = std::string(branch)](std::string_view seen) { return seen == wanted; }, std::move(action)});
}

// The actions may wait and add triggers, so they run only after the list has been gone through.
template <class Triggers, class... Event>
void Process::fire(Triggers& triggers, const Event&... event) {
  Triggers due;
  for (auto next = triggers.begin(); next != triggers.end();) {
    const auto trigger = next++;
    if (trigger->matches(event...)) due.splice(due.end(), triggers, trigger);
  }
  for (const auto& trigger : due) trigger.action();
}

void Process::step(const Step& step) {
  stay_while_paused();
  if (!alive_) return;
  ++steps_;
  if (!step_triggers_.empty()) fire(step_triggers_, step);
  core_.on_step(*this, step);
  stay_while_paused();
}

void Process::mark(std::string_view branch, std::uint64_t subject) {
  if (!alive_) return;
  if (core_.timeline.enabled()) core_.timeline.add(number_, detail::text("* ", branch, " ", subject));
  core_.on_mark(*this, branch, subject);
  if (!mark_triggers_.empty()) fire(mark_triggers_, branch);
  stay_while_paused();
}

void Process::wait(const void* address, Time deadline) {
  const auto waiter = waiting_.emplace(address, Waiter{++waits_, &core_.scheduler.current()});
  core_.scheduler.leave_core();
  // A thread that spins on a deadline already past must not stop the clock.
  core_.scheduler.park(std::max(deadline, core_.scheduler.now() + Duration(1)));
  waiting_.erase(waiter);
  core_.scheduler.take_core();
  stay_while_paused();
}

void Process::wake(const void* address) {
  for (auto [next, end] = waiting_.equal_range(address); next != end; ++next) {
    core_.scheduler.wake(*next->second.thread);
  }
}

void Process::await(Thread& thread, Duration limit) {
  Scheduler& scheduler = core_.scheduler;
  const Time deadline = scheduler.now() + limit;
  while (!thread.finished && scheduler.now() < deadline) {
    scheduler.wait(thread.joiners, deadline);
    scheduler.rethrow_failure();
  }
  if (!thread.finished) throw std::runtime_error("a task did not finish in time");
}

void Process::finish(Thread& thread) {
  if (!thread.finished) kill();
  core_.scheduler.join(thread);
}

}  // namespace fablock::sim
