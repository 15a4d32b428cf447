#include "sim/platform.hpp"

#include "platform/interruption.hpp"

namespace fablock::sim {
namespace {

using detail::Activity;
using detail::Interruption;

constexpr Duration kYieldTime{50};
constexpr Duration kUsualSlice = std::chrono::milliseconds(3);
constexpr Duration kTaskStartTime{500};
// A dead process's calls soon fail by themselves, but for those that wait for a new life. Those are ended by
// force, though not at their first waits, which may be in a destructor.
constexpr unsigned kWaitsBeforeUnwinding = 16;

class LibraryThread final : public Activity {
 public:
  LibraryThread(Core& core, Process& process, Thread& thread)
      : core_(core), process_(process), thread_(thread) {
    thread.of_library = true;
  }
  ~LibraryThread() override {
    core_.scheduler.join(thread_);
    if (thread_.core != nullptr) core_.scheduler.recycle(thread_);
    process_.spend(Duration::zero());
  }

 private:
  Core& core_;
  Process& process_;
  Thread& thread_;
};

class ExitWatch final : public Activity {
 public:
  ExitWatch(Core& core, Core::ExitWatch watch) : core_(core), watch_(std::move(watch)) {
    core.exit_watches.push_back(&watch_);
  }
  ~ExitWatch() override { std::erase(core_.exit_watches, &watch_); }

 private:
  Core& core_;
  Core::ExitWatch watch_;
};

class SimulatedPlatform final : public detail::Platform {
 public:
  SimulatedPlatform(Core& core, Process& process) : core_(core), process_(process) {}

  Time now() override { return core_.scheduler.now(); }
  detail::Date date() override {
    constexpr std::chrono::sys_days kFirstDay = std::chrono::year(2030) / 1 / 1;
    constexpr std::uint64_t kWorstErrorBits = 61;  // In nanoseconds: 73 years.
    const detail::Date right = kFirstDay + (now() - Scheduler::kStart) + core_.date_error;
    if (!core_.options.wild_starts) return right;
    const Duration error(core_.chance.below(std::uint64_t{2} << core_.chance.below(kWorstErrorBits)));
    return core_.chance.one_in(4) ? right - error : right + error;
  }
  // A dead process waits for nothing that has a limit, such as its submissions as it closes.
  bool expired(Time deadline) override {
    if (deadline == kNever) return false;
    if (process_.alive()) return now() >= deadline || interrupted();
    process_.wait(nullptr, now() + std::chrono::microseconds(100));
    return true;
  }
  void sleep_until(Time time) override {
    if (!process_.alive() && !core_.scheduler.current().of_library) return hurry_the_dead();
    do process_.wait(nullptr, time);
    while (now() < time && process_.alive());
    if (!is_beside_a_busy_program()) return;
    // Half of the time the busy program may finish its slice first.
    const bool prompt = core_.scheduler.current().has_short_slice || core_.chance.one_in(2);
    stay_off_core(prompt ? Duration{} : core_.chance.between(Duration{}, core_.options.busy_slice));
  }
  void yield() override {
    if (!process_.alive() && !core_.scheduler.current().of_library) return hurry_the_dead();
    if (is_beside_a_busy_program()) return stay_off_core(core_.options.busy_slice);
    const Duration longest = core_.options.longest_yield;
    process_.spend(longest > kYieldTime ? core_.chance.between(kYieldTime, longest) : kYieldTime);
    if (core_.scheduler.current().core != nullptr) process_.wait(nullptr, now());
  }
  // The busy program gets as much of the core as the caller has just had.
  void step_aside() override {
    if (!is_beside_a_busy_program()) return yield();
    stay_off_core(std::min(now() - core_.scheduler.current().on_core_since, core_.options.busy_slice));
  }
  Duration shorten_slice() override {
    const bool shortens = !in_task() && !std::exchange(core_.scheduler.current().has_short_slice, true);
    return shortens ? kUsualSlice : Duration{};
  }
  void restore_slice(Duration /*usual*/) override { core_.scheduler.current().has_short_slice = false; }

  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline) override {
    if (word.load() != expected) return;
    if (!process_.alive() && !core_.scheduler.current().of_library) return hurry_the_dead();
    if (Interruption* const interruption = Interruption::current())
      deadline = interruption->before_sleep(*this, word, deadline);
    process_.wait(&word, deadline);
  }
  void wake(const std::atomic<std::uint32_t>* word) override { process_.wake(word); }

  std::unique_ptr<Activity> start_thread(std::string_view name, std::function<void()> body) override {
    return std::make_unique<LibraryThread>(core_, process_, process_.spawn(name, std::move(body)));
  }
  std::unique_ptr<Activity> start_task(std::function<void()> body) override {
    return start_on(task_core_, "fablock-task", std::move(body));
  }
  std::unique_ptr<Activity> start_urgent_task(std::function<void()> body) override {
    return start_on(urgent_core_, "fablock-urgent", std::move(body));
  }
  std::uint64_t thread_number() override { return in_task() ? 0 : core_.scheduler.current().number; }
  std::function<bool(std::uint64_t)> threads_so_far() override {
    return [last = core_.scheduler.threads_started()](std::uint64_t number) { return number <= last; };
  }
  bool in_task() override { return core_.scheduler.current().core != nullptr; }
  detail::Locals& locals() override { return core_.scheduler.current().locals; }
  std::unique_ptr<Activity> watch_exit(const detail::PeerName& peer, std::function<void()> on_exit) override {
    const detail::ProcessId process = peer.process;
    if (process.number < core_.exited.size() && !core_.exited[process.number]) {
      return std::make_unique<ExitWatch>(core_, Core::ExitWatch{process.number, std::move(on_exit)});
    }
    on_exit();
    return std::make_unique<Activity>();
  }

  detail::ProcessId process() override { return {process_.host() + std::uint64_t{1}, process_.number()}; }
  std::string host_name() override { return "host" + std::to_string(process_.host()); }
  std::uint64_t random() override { return core_.chance.next(); }
  void mark(std::string_view branch, std::uint64_t subject) override { process_.mark(branch, subject); }

 private:
  std::unique_ptr<Activity> start_on(SharedCore& core, std::string_view name, std::function<void()> body) {
    Thread& thread = process_.spawn(name, [this, body = std::move(body)] {
      process_.spend(kTaskStartTime);
      body();
    });
    thread.core = &core;
    return std::make_unique<LibraryThread>(core_, process_, thread);
  }

  bool is_beside_a_busy_program() {
    return core_.options.busy_slice != Duration{} && process_.alive() &&
           !core_.scheduler.current().of_library;
  }

  void stay_off_core(Duration time) {
    process_.spend(time);
    core_.scheduler.current().on_core_since = now();
  }

  bool interrupted() {
    Interruption* const interruption = Interruption::current();
    if (interruption == nullptr || !interruption->poll(now())) return false;
    process_.mark("wait.interrupted", 0);  // For the checker, to which this is the waiter's deadline.
    return true;
  }

  void hurry_the_dead() {
    if (++core_.scheduler.current().waits_since_death > kWaitsBeforeUnwinding &&
        std::uncaught_exceptions() == 0) {
      process_.stop_if_dead();
    }
    process_.spend(std::chrono::microseconds(1));
  }

  Core& core_;
  Process& process_;
  SharedCore task_core_, urgent_core_;
};

}  // namespace

std::unique_ptr<detail::Platform> make_platform(Core& core, Process& process) {
  return std::make_unique<SimulatedPlatform>(core, process);
}

}  // namespace fablock::sim
