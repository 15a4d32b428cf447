// A fault from outside seldom falls inside a short call. So after SIGUSR1 a client stops itself inside one.
#pragma once

#include <atomic>
#include <chrono>

namespace audit {

// A place where that may happen.
struct Site {
  std::size_t odds = 1;                   // The more often it is passed, the higher.
  std::atomic<std::int64_t> last_ns = 0;  // How long the call took last time.
};

// It lasts as long as the call. The conductor then kills the stopped process, or lets it go on later.
class Ambush {
 public:
  static void listen();
  static bool is_ordered();

  explicit Ambush(Site& site);
  Ambush(const Ambush&) = delete;
  Ambush& operator=(const Ambush&) = delete;
  ~Ambush();

 private:
  Site& site_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

template <class Action>
auto ambushed(Site& site, Action action) {
  const Ambush ambush(site);
  return action();
}

}  // namespace audit
