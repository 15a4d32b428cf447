#include "ambush.hpp"

#include <csignal>
#include <ctime>
#include <system_error>

#include "workload.hpp"

namespace audit {
namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::atomic<bool> ordered = false;
timer_t timer;

}  // namespace

void Ambush::listen() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGSTOP;
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0)
    throw std::system_error(errno, std::generic_category(), "timer_create");
  std::signal(SIGUSR1, [](int) { ordered = true; });
}

bool Ambush::is_ordered() { return ordered; }

Ambush::Ambush(Site& site) : site_(site) {
  const std::int64_t span = std::min(site.last_ns.load(), kSecond - 1);
  if (span == 0 || !one_in(site.odds) || !ordered.exchange(false)) return;
  const itimerspec when{.it_interval = {}, .it_value = {0, 1 + static_cast<std::int64_t>(below(span))}};
  ::timer_settime(timer, 0, &when, nullptr);
}

Ambush::~Ambush() {
  site_.last_ns = (std::chrono::steady_clock::now() - start_) / std::chrono::nanoseconds(1);
}

}  // namespace audit
