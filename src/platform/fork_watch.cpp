#include "platform/fork_watch.hpp"

#include <pthread.h>

#include <list>
#include <mutex>

namespace fablock::detail {
namespace {

struct Handlers {
  std::function<void()> before, after;
};

// The forking thread holds the mutex from before the fork until after it.
struct Registry {
  std::mutex mutex;
  std::list<Handlers> present;
  std::list<Handlers> inherited;  // A child's, of peers whose threads stayed in the parent.
};

Registry& registry() {
  // Never destroyed: a peer may outlive it while the process exits.
  static auto* const registry = new Registry;
  return *registry;
}

void before_fork() {
  registry().mutex.lock();
  for (const Handlers& handlers : registry().present) handlers.before();
}

void in_parent() {
  for (const Handlers& handlers : registry().present) handlers.after();
  registry().mutex.unlock();
}

void in_child() {
  registry().inherited.splice(registry().inherited.end(), registry().present);
  registry().mutex.unlock();
}

class ForkWatch : public Activity {
 public:
  explicit ForkWatch(Handlers handlers) {
    // Late, so that before_fork() runs ahead of the handlers of libraries whose locks a beat may need.
    static std::once_flag installed;
    std::call_once(installed, [] { pthread_atfork(before_fork, in_parent, in_child); });
    const std::lock_guard lock(registry().mutex);
    entry_ = registry().present.insert(registry().present.end(), std::move(handlers));
  }
  ~ForkWatch() override {
    const std::lock_guard lock(registry().mutex);
    registry().present.erase(entry_);
  }

 private:
  std::list<Handlers>::iterator entry_;
};

// A child forked while another thread was making a function's static would wait for it for ever.
[[maybe_unused]] const auto& made_at_load = registry();

}  // namespace

std::unique_ptr<Activity> start_fork_watch(const std::function<void()>& before,
                                           const std::function<void()>& after) {
  return std::make_unique<ForkWatch>(Handlers{before, after});
}

}  // namespace fablock::detail
