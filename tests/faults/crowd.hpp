// Many peers and many held domains, for tests of the sweep.
#pragma once

#include "tests/faults/trio.hpp"

namespace fablock::test {

// Peers in order of seat, of which the first holds every domain but the one that all have open.
class Crowd : public Cluster {
 public:
  explicit Crowd(const ClusterOptions& options) : Cluster(options), peers(join_many(options.seats)) {
    for (std::uint32_t number = 1; number < options.domains; ++number)
      held.push_back(peers.front()->table.domain(detail::text("d", number))->lock().value());
  }

  bool swept(const Peer& peer) {
    const Identity life = peer.process.identity();
    return read_seats(world.memory(), *observer_.pool(), world.layout())[life.seat].swept >= life.life;
  }
  // Not by the checker's clock, which starts again at every fault.
  bool reclaimed_within(Duration limit) {
    detail::DomainIndex next = kDomainIndex + 1;
    const auto all_dirty = [&] {
      while (next <= held.size() + 1 && record(next).dirty) ++next;
      return next > held.size() + 1;
    };
    return world.run_until(all_dirty, limit);
  }
  // Counts the steps of that kind that threads of that name take from now on.
  std::shared_ptr<int> count(sim::Step::Kind kind, std::string_view thread) {
    auto steps = std::make_shared<int>(0);
    world.on_step([=, this](sim::Process&, const sim::Step& step) {
      if (step.kind == kind && world.scheduler().current().name == thread) ++*steps;
    });
    return steps;
  }

  const std::vector<Peer*> peers;
  std::vector<Guard> held;

 private:
  sim::Process& observer_ = world.start_process();
};

}  // namespace fablock::test
