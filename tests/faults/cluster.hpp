// Simulated peers around one domain, with a checker that fails the test if any promise is broken.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "lock/slot.hpp"
#include "membership/seats.hpp"
#include "sim/check/checker.hpp"
#include "tests/support/every_step.hpp"

namespace fablock::test {

using namespace std::chrono_literals;
using detail::Address;
using detail::Duration;
using detail::Record;
using detail::Seat;
using sim::Fate;
using Action = std::function<void()>;
using Asking = sim::Task<Result<Guard>>;

#ifdef FABLOCK_SANITIZED
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

// The domain that every peer opens. It is made first.
inline constexpr std::string_view kDomainName = "buffer";
inline constexpr detail::DomainIndex kDomainIndex = 1;

MATCHER_P(FailsWith, code, "fails with " + std::string(name(code))) {
  *result_listener << (arg ? "it succeeded" : arg.error().what());
  return arg.is(code);
}

// Ends the message of a check that a test has reached the state that it is about.
inline constexpr std::string_view kSceneNotSet = "the scene was not set";

// For the names of parameterised tests.
inline constexpr auto kByName = [](const auto& info) { return info.param.name; };

struct Peer {
  sim::Process& process;
  Table table;
  Domain domain;

  Seat seat() const { return table.identity().seat; }
  // The limit only turns a hang into a failure.
  Guard lock() const { return domain.lock(1s).value(); }
  // Locks on a thread of its own.
  Asking ask(Duration timeout = 1s) const {
    return process.async([this, timeout] { return domain.lock(timeout); });
  }
  // Locks and unlocks on a thread of its own. It gives the number of turns whose call did not time out.
  sim::Task<int> take_turns(int turns, Duration timeout = 1s) const;
  // Calls for ever on a thread of its own, for a domain that must be dirty whenever it is granted.
  sim::Task<void> pester(Duration timeout) const;
};

struct ClusterOptions {
  std::uint32_t seats = 6;
  std::uint32_t domains = 8;
  // Long enough that a test's pause gets nobody revoked, unless the test asks for less.
  std::chrono::milliseconds dead_after = 60s;
  Profile profile = Profile::serial;
  sim::WorldOptions world{};
  std::uint32_t stripes = 1;
};

class Cluster {
 public:
  explicit Cluster(const ClusterOptions& options = {});
  Cluster(const Cluster&) = delete;
  ~Cluster();

  // A peer alone on its host, unless one is given.
  Peer& join(std::optional<std::uint32_t> host = {});
  // In order of seat.
  std::vector<Peer*> join_many(std::size_t count);
  // They start `gap` apart. A seat that they collide in stays shut for `dead_after`.
  std::vector<Peer*> join_at_once(std::size_t count, Duration gap = {});

  // Both return once the revocation is complete and announced. A revoked peer that lives will join again.
  void revoke(const Peer& peer);
  void crash(const Peer& peer, Fate fate = Fate::any);
  // Keeps the peer's sweeper, or its heartbeat, from taking another step for the rest of the test.
  void stall_sweeper(const Peer& peer);
  void stall_heartbeat(const Peer& peer);

  // Returns once the peer is waiting, so that the bypass bound holds for it.
  Asking queue(const Peer& peer, Duration timeout = 1s);
  // Has the peer lock and unlock until the record favours it.
  void make_favourite(const Peer& peer);
  // Runs `body` on a thread of the process, which does `fault` before that step. False if it finished first.
  bool interrupt(sim::Process& process, std::uint64_t step, const Action& fault, const Action& body);
  // Fails the test unless `done` comes true within two seconds.
  void await(const std::function<bool()>& done);
  void await_mark(std::string_view branch, std::uint64_t times = 1);
  std::uint64_t marks(std::string_view branch) const;

  // Those that the calling thread makes in `body`.
  std::uint64_t accesses(const Action& body);

  detail::DomainLines lines() const { return world.layout().domain(kDomainIndex); }
  Record record(detail::DomainIndex index = kDomainIndex);

  sim::World world;
  sim::Checker checker;

 private:
  std::map<std::string, std::uint64_t, std::less<>> marks_;
  std::deque<Peer> peers_;
};

// Runs `trial(cluster, step)` in a new cluster for every step, under several seeds and both cost profiles:
// they take different paths through the lock.
template <class Trial>
void at_every_step_of_a_cluster(Trial&& trial, ClusterOptions options = {}) {
  for (options.world.seed = 1; options.world.seed <= (kSanitized ? 2 : 12); ++options.world.seed) {
    SCOPED_TRACE(detail::text("seed ", options.world.seed));
    options.profile = options.world.seed % 2 == 1 ? Profile::serial : Profile::overlapped;
    at_every_step([&](std::uint64_t step) {
      Cluster cluster(options);
      return trial(cluster, step);
    });
  }
}

}  // namespace fablock::test
