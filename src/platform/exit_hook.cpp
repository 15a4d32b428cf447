#include "platform/exit_hook.hpp"

#include <semaphore.h>

#include <cstdlib>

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
        hook();
        sem_post(&done_);
      }
    });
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
  std::unique_ptr<Activity> thread_;
};

// Never destroyed, since its thread never ends.
constinit std::atomic<ExitHook*> latest{nullptr};

}  // namespace

void call_at_exit(void (*hook)(), Duration limit) {
  const bool registered = latest.exchange(new ExitHook(hook, limit)) != nullptr;
  if (!registered && std::atexit([] { latest.load()->run(); }) != 0)
    fail(Errc::system, "cannot register a handler for the process's exit");
}

}  // namespace fablock::detail
