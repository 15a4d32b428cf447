// What one pool's searches for one stripe's leader share, so that a peer weighs on the servers like one link,
// however many it has. Thread-safe.
#pragma once

#include <list>
#include <mutex>
#include <set>

#include "platform/backoff.hpp"
#include "platform/signal.hpp"

namespace fablock::detail::word {

class Searches {
 public:
  // One search, while it lasts.
  class Entry {
   public:
    Entry(Searches& searches, bool urgent);
    Entry(const Entry&) = delete;
    ~Entry();

    // One search tries often, for all. It is an urgent link's if there is one, since the program can hold up
    // the others.
    bool is_scout() const;

   private:
    Searches& searches_;
    std::pair<bool, std::uint64_t> rank_;
  };

  // While it lasts, the signal is raised whenever a link finds a new leader.
  class Subscription {
   public:
    Subscription(Searches& searches, Signal& signal);
    Subscription(const Subscription&) = delete;
    ~Subscription();

   private:
    Searches& searches_;
    std::list<Signal*>::iterator place_;
  };

  void note_welcome(bool of_new_leader);
  std::uint64_t welcomes() const { return welcomes_; }
  void note_answer(Time now) { last_answer_.store(now, std::memory_order_relaxed); }
  Time last_answer() const { return last_answer_.load(std::memory_order_relaxed); }

  // A server was taken for silent, and was only slow. Calls to it and to its mirrors make it slower.
  void note_false_alarm(Platform& platform);
  // No silence starts a search before then.
  Time next_alarm() const;

 private:
  std::atomic<std::uint64_t> welcomes_{0};
  std::atomic<Time> last_answer_{Time::min()};

  mutable std::mutex mutex_;  // For the rest.
  std::set<std::pair<bool, std::uint64_t>> ranks_;
  std::list<Signal*> subscribers_;
  std::uint64_t begun_ = 0;
  Backoff between_alarms_{std::chrono::milliseconds(50)};
  Time next_alarm_ = Time::min();
};

}  // namespace fablock::detail::word
