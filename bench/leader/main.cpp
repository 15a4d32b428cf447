// Times tied rows, cancelled waits and the change of leaders, beside a process-shared pthread rwlock.
// Run it as `time-leaders REGION`, on a region with the default shape and nothing else in it.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fablock/fablock.hpp>
#include <future>
#include <iostream>
#include <random>
#include <thread>

#include "bench/shared_array.hpp"
#include "fabric/locate.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

OpenOptions standby_options() { return {.lease = 10s}; }

// Gives `sample` so many tries, and prints the median and the worst.
void report(const std::string& what, int tries, const std::function<Clock::duration()>& sample) {
  std::vector<double> micros(tries);
  for (double& each : micros) each = std::chrono::duration<double, std::micro>(sample()).count();
  std::ranges::sort(micros);
  std::cout << what << ": " << micros[tries / 2] << " us, at worst " << micros.back() << std::endl;
}

template <class Body>
Clock::duration each_of(int count, Body&& body) {
  const Clock::time_point start = Clock::now();
  for (int i = 0; i < count; ++i) body();
  return (Clock::now() - start) / count;
}

// Long enough for a waiter to park, and out of step with its beats.
void wait_until_parked() {
  static std::mt19937 chance(std::random_device{}());
  std::this_thread::sleep_for(1200ms + chance() % 150 * 1ms);
}

void time_rows(const std::string& region, std::size_t size, int count) {
  const Table table = Table::open(region, standby_options()).value();
  const std::vector<std::byte> row(size);
  const Column plain(table.domain("rows", 256 << 20).value());
  const Domain office = table.domain("leader/rows").value();
  const auto both = [&](const std::string& kind, const Column& column) {
    const std::string of = detail::text(" of ", size, " B, ", kind);
    report("append" + of, 9, [&] {
      truncate_all({&column, 1}).value();
      return each_of(count, [&] { column.append(row).value(); });
    });
    report("submit" + of, 9, [&] {
      truncate_all({&column, 1}).value();
      const auto queueing = each_of(count, [&] { column.submit(row).value(); });
      return queueing + each_of(1, [&] { flush(table).value(); }) / count;
    });
  };
  both("untied", plain);
  const Guard guard = office.lock().value();
  both("tied", plain.under(guard));
}

void time_stop_and_loss(const std::string& region) {
  const Table table = Table::open(region, standby_options()).value();
  const Table other = Table::open(region, standby_options()).value();
  const Domain office = table.domain("leader/stop").value();
  Guard held = other.domain("leader/stop")->lock().value();
  report("from a stop until a parked lock() returns", 3, [&] {
    std::jthread standby([&](const std::stop_token& stop) { std::ignore = office.lock(stop); });
    wait_until_parked();
    return each_of(1, [&] { standby = {}; });
  });
  held.unlock().value();

  const auto pool = detail::open_pool(region, {});
  report("from a revocation until the callback", 9, [&] {
    Result<Guard> guard = office.lock();
    while (!guard) guard = office.lock();
    std::promise<void> heard;
    guard->on_loss([&](const Error&) { heard.set_value(); }).value();
    std::this_thread::sleep_for(std::random_device()() % 150 * 1ms);
    const Identity me = table.identity();
    const auto took = each_of(1, [&] {
      while (pool->revoked_through(me.seat) < me.life) pool->revoke(me.seat, {me.life});
      heard.get_future().wait();
    });
    std::ignore = guard->unlock();
    return took;
  });
}

// `hold` runs in a child, and calls its argument once it has the lock. `take` waits for the lock.
Clock::duration time_succession(int signal, const std::function<void(const std::function<void()>&)>& hold,
                                const std::function<void(const std::function<void()>&)>& take) {
  SharedArray<std::atomic<bool>> holding(1);
  const pid_t leader = fork();
  if (leader == 0) {
    sigset_t resign;
    sigemptyset(&resign);
    sigaddset(&resign, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &resign, nullptr);
    hold([&] { holding[0] = true, sigwaitinfo(&resign, nullptr); });
    _exit(0);
  }
  while (!holding[0]) std::this_thread::sleep_for(1ms);
  Clock::time_point taken;
  std::thread standby([&] { take([&] { taken = Clock::now(); }); });
  wait_until_parked();
  const Clock::time_point start = Clock::now();
  kill(leader, signal);
  standby.join();
  waitpid(leader, nullptr, 0);
  return taken - start;
}

void time_successions(const std::string& region) {
  const auto lead = [&](const std::function<void()>& inside) {
    const Table table = Table::open(region, standby_options()).value();
    Guard guard = table.domain("leader/next")->lock().value();
    inside();
    guard.unlock().value();
    std::this_thread::sleep_for(200ms);  // Its leaving would wake the standby.
  };
  report("from an unlock until a parked standby leads", 5,
         [&] { return time_succession(SIGTERM, lead, lead); });
  report("from a kill on its host", 3, [&] { return time_succession(SIGKILL, lead, lead); });
}

// A leader's threads share the one lock to append, and take the column's for themselves.
void time_rwlock() {
  SharedArray<pthread_rwlock_t> locks(2);
  pthread_rwlockattr_t shared;
  pthread_rwlockattr_init(&shared);
  pthread_rwlockattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  for (const int i : {0, 1}) pthread_rwlock_init(&locks[i], &shared);
  constexpr std::size_t kRing = 64 << 20;
  SharedArray<std::byte> ring(kRing);
  for (const std::size_t size : {64, 64 << 10}) {
    const std::vector<std::byte> row(size);
    std::size_t tail = 0;
    report(detail::text("rwlock: append of ", size, " B"), 9, [&] {
      return each_of(2000, [&] {
        pthread_rwlock_rdlock(&locks[0]);
        pthread_rwlock_wrlock(&locks[1]);
        std::memcpy(&ring[std::exchange(tail, (tail + size) % kRing)], row.data(), size);
        for (const int i : {1, 0}) pthread_rwlock_unlock(&locks[i]);
      });
    });
  }
  const auto lead = [&](const std::function<void()>& inside) {
    pthread_rwlock_wrlock(&locks[0]);
    inside();
    pthread_rwlock_unlock(&locks[0]);
  };
  report("rwlock: from an unlock until a standby leads", 3,
         [&] { return time_succession(SIGTERM, lead, lead); });
}

}  // namespace
}  // namespace fablock::bench

int main(int argc, char** argv) {
  using namespace fablock::bench;
  if (argc != 2) return std::cerr << "usage: time-leaders REGION\n", 2;
  time_rows(argv[1], 64, 500);
  time_rows(argv[1], 64 << 10, 100);
  time_stop_and_loss(argv[1]);
  time_successions(argv[1]);
  time_rwlock();
}
