// What one thread holds. A guard counts for the thread that locked it, wherever it is moved.
#pragma once

#include "catalogue/catalogue.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

class Peer;

// One thread's guards of one life. Any thread may let one go.
struct GuardCount {
  GuardCount(const Peer& peer, const Member& member) : peer(&peer), seat(member.seat), life(member.life) {}

  const Peer* peer;
  Seat seat;
  Life life;
  std::atomic<std::size_t> held{0};
  std::atomic<bool> told{false};  // A call of that thread or those guards has said that the life is over.

  bool is_of(const Member& member) const { return seat == member.seat && life == member.life; }
};

// A guard that only its own thread will unlock, as a Mutex's.
struct Pin {
  const Peer* peer;
  DomainIndex index;
  std::uint64_t generation;
  std::atomic<bool> held{true};
};

class ThreadGuards {
 public:
  static ThreadGuards& mine(Platform& platform) { return platform.locals().get<ThreadGuards>(); }

  // Counts a new guard. It allocates only for a life's first.
  std::shared_ptr<GuardCount> add(const Peer& peer, const Member& member);
  // The earliest life of that peer of which this thread has a guard, or null.
  GuardCount* earliest(const Peer& peer) const;
  // Fails with Errc::revoked if that is not the present one. The thread may still think that it owns those
  // domains, so nothing that it does may land.
  void require_none_revoked(const Peer& peer, const Member& present) const;

  std::shared_ptr<Pin> pin(const Peer& peer, const DomainEntry& entry);
  // Fails with Errc::invalid_argument if this thread would wait for itself.
  void require_not_pinned(const Peer& peer, const DomainEntry& entry) const;

 private:
  std::vector<std::shared_ptr<GuardCount>> counts_;  // In order of age.
  std::vector<std::shared_ptr<Pin>> pins_;
};

}  // namespace fablock::detail
