// A simulated process: threads that share a Platform, a view of the pool and a fate.
#pragma once

#include <future>
#include <list>
#include <map>

#include "fablock/table.hpp"
#include "sim/core.hpp"

namespace fablock::sim {

// Ends a thread of a killed process. It is no std::exception, so that nothing takes it for an error.
struct Killed {};

template <class T>
class Task;

class Process {
 public:
  using Action = std::function<void()>;

  Process(Core& core, std::uint32_t number, std::uint32_t host);
  Process(const Process&) = delete;

  std::uint32_t number() const { return number_; }
  std::uint32_t host() const { return host_; }
  detail::Platform& platform() { return *platform_; }
  std::shared_ptr<detail::Pool> pool();
  // What its pool says that reads cost from now on. It starts as in the World's options.
  void state_latency(std::optional<detail::Latency> latency);
  const std::optional<detail::Latency>& stated_latency() const { return stated_latency_; }
  bool ever_remote() const { return ever_remote_ || core_.options.servers; }
  // Joins the World's table.
  Result<Table> open(const OpenOptions& options = {});
  // The peer's life that it attached as last.
  Identity identity() const { return identity_; }
  // The highest life of that seat that it has attached as.
  Life life_in(Seat seat) const { return lives_.at(seat); }

  Thread& spawn(std::string_view name, Action body);
  template <class Body>
  Task<std::invoke_result_t<Body>> async(Body body) {
    return Task<std::invoke_result_t<Body>>(*this, std::move(body));
  }
  // For the code that calls the library. They end the calling thread if the process is dead.
  void sleep_for(Duration duration) { sleep_until(core_.scheduler.now() + duration); }
  void sleep_until(Time time);
  void stop_if_dead() const;

  // The world sees nothing more of a killed process. To free its memory, its threads run on with every
  // library call failing, so their loops must sleep, call stop_if_dead() or test alive().
  void kill(Fate fate = Fate::any);
  void pause();
  void pause_for(Duration duration);
  void resume();
  // Starts to revoke identity().
  void revoke();
  // Its fabrics fail from now on, with any write in doubt. With servers, its connections are only reset.
  void cut_link();
  // Only with servers.
  void cut_off_for(Duration duration);
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }

  // Steps so far, by all its threads.
  std::uint64_t steps() const { return steps_; }
  // The time that the library's own threads have spent on accesses and yields.
  Duration background_time() const { return background_time_; }

  // Each runs `action` once, on the thread concerned, before the step takes effect or the marked code runs
  // on. The next step is number 0. `thread` counts only threads whose name starts so: "main" for the
  // director, "task" for async().
  void at_step(std::uint64_t count, Action action, std::string_view thread = {});
  void before_read(Address line, Action action);
  void before_write(Address line, Action action);
  void at_mark(std::string_view branch, Action action);

  // The rest is for the simulator's own parts.
  void step(const Step& step);
  void mark(std::string_view branch, std::uint64_t subject);
  // A lower life of the same seat is only for repairs.
  void attached(Identity identity) {
    lives_[identity.seat] = std::max(lives_[identity.seat], identity.life);
    if (detail::is_office_seat(identity.seat)) return;
    if (identity.seat != identity_.seat || identity.life > identity_.life) identity_ = identity;
  }
  // Keeps the calling thread busy.
  void spend(Duration duration) {
    if (duration == Duration::zero() && !paused_) return;
    if (core_.scheduler.current().of_library) background_time_ += duration;
    core_.scheduler.sleep_until(core_.scheduler.now() + duration);
    stay_while_paused();
  }
  // Waits until the deadline, the process's death, or wake() for that address.
  void wait(const void* address, Time deadline);
  void wake(const void* address);
  // Fails unless the thread has finished, and its process was alive, within `limit`.
  void await(Thread& thread, Duration limit);
  void finish(Thread& thread);

 private:
  struct Waiter {
    std::uint64_t number;
    Thread* thread;
  };
  template <class... Event>
  struct Trigger {
    std::function<bool(Event...)> matches;
    Action action;
  };
  template <class Triggers, class... Event>
  static void fire(Triggers& triggers, const Event&... event);

  void stay_while_paused() {
    while (paused_) core_.scheduler.wait(held_);
  }
  void before(Step::Kind kind, Address line, Action action);

  Core& core_;
  const std::uint32_t number_;
  const std::uint32_t host_;
  const std::unique_ptr<detail::Platform> platform_;
  bool alive_ = true;
  bool paused_ = false;
  std::optional<detail::Latency> stated_latency_;
  bool ever_remote_ = false;
  std::uint64_t steps_ = 0;
  Duration background_time_{};
  Identity identity_;
  std::map<Seat, Life> lives_;
  Waiters held_;  // By a pause.
  std::multimap<const void*, Waiter> waiting_;
  std::uint64_t waits_ = 0;
  std::list<Trigger<const Step&>> step_triggers_;
  std::list<Trigger<std::string_view>> mark_triggers_;
};

// A thread's result. Destroying an unfinished Task kills its process.
template <class T>
class Task {
 public:
  template <class Body>
  Task(Process& process, Body body) : process_(&process) {
    auto task = std::make_shared<std::packaged_task<T()>>([&process, body = std::move(body)]() mutable {
      const auto check = [&](auto&&... result) {
        if (!process.alive()) throw std::runtime_error("the task's process was killed");
        return T(std::forward<decltype(result)>(result)...);
      };
      Body run = std::move(body);  // So that what it captured goes when it ends.
      if constexpr (std::is_void_v<T>) {
        return run(), check();
      } else {
        return check(run());
      }
    });
    result_ = task->get_future();
    thread_ = &process.spawn("task", [task] { (*task)(); });
  }
  Task(Task&& other) noexcept
      : process_(other.process_),
        thread_(std::exchange(other.thread_, nullptr)),
        result_(std::move(other.result_)) {}
  ~Task() {
    if (thread_ != nullptr) process_->finish(*thread_);
  }

  bool done() const { return thread_->finished; }
  // Waits for the result. Throws if the thread threw, was killed or takes longer than `limit`.
  T get(Duration limit = std::chrono::seconds(10)) {
    process_->await(*thread_, limit);
    return result_.get();
  }

 private:
  Process* process_;
  Thread* thread_ = nullptr;
  std::future<T> result_;
};

}  // namespace fablock::sim
