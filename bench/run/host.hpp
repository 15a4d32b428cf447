// What a peer needs of the place where it runs: a simulated process or a real one.
#pragma once

#include "fablock/table.hpp"
#include "run/board.hpp"

namespace fablock::bench {

// When a worker's call first announced itself on each domain, by the library's index.
using Announcements = std::vector<std::pair<std::uint64_t, Duration>>;

// A worker that sleeps between its rows wakes only once a tick, if they come more often. A row's wait
// includes that delay. The tick grows with the peers that share a core, or their wake-ups alone would fill
// it.
class WorkerTick {
 public:
  explicit WorkerTick(const Settings& settings, std::size_t peers_on_a_core = 1) {
    const Duration length = kShortest * std::clamp<Duration::rep>(peers_on_a_core, 1, kMostTimesLonger);
    if (settings.rate / settings.peers / settings.workers * std::chrono::duration<double>(length).count() > 1)
      length_ = length;
  }

  Time wake_for(Time due) const {
    return length_ == Duration{} ? due : due - due.time_since_epoch() % length_ + length_;
  }

 private:
  static constexpr Duration kShortest = std::chrono::microseconds(500);
  static constexpr int kMostTimesLonger = 8;

  Duration length_{};
};

class Host {
 public:
  struct Cost {
    std::uint64_t accesses = 0;
    std::uint64_t round_trips = 0;
  };

  virtual ~Host() = default;

  virtual Result<Table> open() = 0;
  virtual void spawn(std::function<void()> body) = 0;

  // A simulated thread outlives its process. These end it instead of returning, so a worker asks for the time
  // after each call of the library, before it records anything.
  virtual Time now() = 0;
  virtual void sleep_until(Time time) = 0;
  // As exactly as the machine allows.
  virtual void wait_until(Time time) = 0;
  // When to wake for a row that is due then.
  virtual Time wake_for(Time due) { return due; }
  // Of the whole process.
  virtual Duration processor_time() { return {}; }

  // Takes the page faults of a domain's lines and extent now, before the clock starts.
  virtual void warm(const Domain& /*domain*/) {}
  // The calling thread is that worker, and its load is about to begin or has ended.
  virtual void begin_load(std::uint32_t worker) = 0;
  virtual void end_load(std::uint32_t worker) = 0;

  // The calling thread's own. Null in the library's threads.
  virtual Announcements* announcements() = 0;
  virtual void keep_announcements_in(Announcements* announcements) = 0;
  // By the calling thread, so far.
  virtual Cost spent() = 0;
  // The longest that the calling thread went between two looks at the clock, since it last asked.
  virtual Duration longest_absence() { return {}; }
  // Stops the whole process, that many accesses from now, until the director resumes it. `before` runs first.
  virtual void stop_after(std::uint32_t accesses, std::function<void()> before) = 0;
  // The newest life of that seat that this peer knows to be revoked.
  virtual std::uint32_t revoked_through(std::uint32_t seat) = 0;
  // Lets the collector catch up.
  virtual void make_room(Log& log) = 0;
};

}  // namespace fablock::bench
