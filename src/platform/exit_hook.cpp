#include "platform/exit_hook.hpp"

#include <semaphore.h>

#include <cstdlib>
#include <utility>

#include "platform/fail.hpp"
#include "platform/system.hpp"
#include "platform/this_process.hpp"

namespace fablock::detail {
namespace {

class ExitHook {
 public:
  ExitHook(void (*hook)(), Duration limit) : limit_(limit) {
    sem_init(&begin_, 0, 0);
    sem_init(&done_, 0, 0);
    thread_ = system_platform().start_thread("fablock-leave", [this, hook] {
      for (;;) {
        while (sem_wait(&begin_) != 0) continue;
        if (ending_) return;
        hook();
        sem_post(&done_);
      }
    });
  }

  ExitHook(const ExitHook&) = delete;
  ~ExitHook() {
    ending_ = true;
    sem_post(&begin_);
  }

  // It takes no mutex and allocates nothing.
  void run() {
    if (generation_ != ThisProcess::generation()) return;
    const Duration until = (Time::clock::now() + limit_).time_since_epoch();
    const timespec deadline{until / std::chrono::seconds(1), (until % std::chrono::seconds(1)).count()};
    sem_post(&begin_);
    while (sem_clockwait(&done_, CLOCK_MONOTONIC, &deadline) != 0 && errno == EINTR) continue;
  }

 private:
  const std::uint32_t generation_ = ThisProcess::generation();
  const Duration limit_;
  sem_t begin_{};
  sem_t done_{};
  std::atomic<bool> ending_{false};
  std::unique_ptr<Activity> thread_;
};

constinit std::atomic<ExitHook*> latest{nullptr};
constinit std::atomic<bool> registered{false};
constinit std::atomic<bool> exiting{false};
thread_local constinit bool past_the_hook = false;

void run_latest() {
  exiting = past_the_hook = true;
  if (ExitHook* const hook = latest) hook->run();
}

void register_handler() {
  if (std::atexit(run_latest) != 0) fail(Errc::system, "cannot register a handler for the process's exit");
}

}  // namespace

std::shared_ptr<void> call_at_exit(void (*hook)(), Duration limit) {
  if (!registered.exchange(true)) register_handler();
  const auto end = [generation = ThisProcess::generation()](ExitHook* ended) {
    ExitHook* expected = ended;
    latest.compare_exchange_strong(expected, nullptr);
    if (!exiting && generation == ThisProcess::generation()) delete ended;  // Or exit() may be using it.
  };
  std::shared_ptr<ExitHook> made(new ExitHook(hook, limit), end);
  latest = made.get();
  return made;
}

void call_at_exit_again() {
  if (std::exchange(past_the_hook, false)) register_handler();
}

}  // namespace fablock::detail
