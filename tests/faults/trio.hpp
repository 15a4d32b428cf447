// Three peers and a meter, for scripts that steer a domain into one exact state.
#pragma once

#include "fabric/access.hpp"
#include "lock/signs.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {

// No stalls and no chances: a cached line stays stale until it is invalidated.
inline constexpr sim::WorldOptions kSteady{.cache_lines = 4096, .hazard_one_in = 0, .stall_one_in = 0};

inline constexpr sim::WorldOptions kSteadyNetwork{
    .cache_lines = 4096, .hazard_one_in = 0, .stall_one_in = 0, .stated_latency = detail::Latency{8us, 30ns}};

// The real word client and server.
constexpr sim::WorldOptions served(Duration round_trip = 100us, std::uint64_t seed = 1) {
  return {.seed = seed, .servers = {{.round_trip = round_trip, .memory = true}}};
}

// Counts one process's reads and writes of each line, from now on.
class Meter {
 public:
  Meter(Cluster& cluster, const Peer& peer) {
    cluster.world.on_step([counts = counts_, &peer](sim::Process& process, const sim::Step& step) {
      if (&process == &peer.process) ++(*counts)[{step.kind, step.address}];
    });
  }

  int reads(Address line) const { return (*counts_)[{sim::Step::read, line}]; }
  int writes(Address line) const { return (*counts_)[{sim::Step::store, line}]; }

 private:
  using Counts = std::map<std::pair<sim::Step::Kind, Address>, int>;
  std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
};

// Three peers in order of seat, around a domain that is idle.
class Trio : public Cluster {
 public:
  explicit Trio(const ClusterOptions& options = {.world = kSteady}) : Cluster(options) {}

  std::uint64_t repairs() const { return marks("repair.began"); }
  Address slot(const Peer& peer) const { return lines().slot(peer.seat()); }

  // Gives `heir` the lock by a grant, so that the record names it.
  Guard hand_to(const Peer& heir, const Peer& from) {
    Guard held = from.lock();
    Asking asking = queue(heir);
    held.unlock().value();
    return asking.get().value();
  }
  // As the late write of a contender that has since given up would.
  void spoil(Address sign, detail::Epoch epoch = 0) {
    detail::write_word(world.memory(), sign, detail::Sign(epoch, world.layout().seats()).word());
  }
  // Damages a tag, so that the cell's last write looks unfinished.
  void turn_back(Address cell) {
    detail::Line line = detail::read_line(world.memory(), cell);
    line[0] -= 6ULL << 56;  // A record survives the flip of one bit, which 2 could be.
    detail::write_line(world.memory(), cell, line);
  }
  bool granted_to(const Peer& peer) { return record().owned && record().seat == peer.seat(); }
  // Each peer takes a turn and leaves the cursor moving, and so thinks the domain crowded.
  void crowd() {
    for (const Peer* peer : peers) {
      detail::write_line(world.memory(), lines().bell(), detail::Bell::knock(~0ULL >> 1).line());
      peer->lock();
    }
  }
  void bring_cursor_to_rest() {
    for (std::size_t turn = 0; turn < 6; ++turn) peers[turn % peers.size()]->lock();
  }
  void stall_sweepers() {
    for (const Peer* peer : peers) stall_sweeper(*peer);
  }

  const std::vector<Peer*> peers = join_many(3);
  const Peer &ann = *peers[0], &bob = *peers[1], &eve = *peers[2];
};

}  // namespace fablock::test
