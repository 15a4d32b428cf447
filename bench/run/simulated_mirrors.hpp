// The mirrors of a simulated World.
#pragma once

#include "run/mirrors.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"

namespace fablock::bench {

class SimulatedMirrors final : public Mirrors {
 public:
  SimulatedMirrors(sim::World& world, const Settings& settings) : world_(world), mirrors_(settings.mirrors) {
    for (std::uint32_t number = 0; number < settings.stripes * mirrors_; ++number) {
      const bool struck = std::ranges::count(settings.faults, Fault::server) != 0;
      sim::Server& server = world.servers().server(number / mirrors_, number % mirrors_);
      states_.push_back({server, struck ? server.disk() : detail::server::MemoryDisk()});
    }
  }

  std::optional<std::uint32_t> leader_if_whole(std::uint32_t stripe) override {
    std::optional<std::uint32_t> leader;
    for (std::uint32_t mirror = 0; mirror < mirrors_; ++mirror) {
      const State& state = states_[stripe * mirrors_ + mirror];
      if (world_.now() <= state.back_at || !state.server.whole()) return std::nullopt;
      if (state.server.serving() && std::exchange(leader, mirror)) return std::nullopt;
    }
    return leader;
  }

  void strike(std::uint32_t stripe, std::uint32_t mirror, const ServerFault& fault) override {
    State& state = states_[stripe * mirrors_ + mirror];
    state.back_at = world_.now() + kServerAway;
    if (!fault.kills) return state.server.pause_for(kServerAway);
    state.server.kill();
    if (fault.disk == ServerFault::Disk::kept) state.old_disk = state.server.disk();
    if (fault.disk == ServerFault::Disk::old) state.server.disk() = state.old_disk;
    if (fault.disk == ServerFault::Disk::empty) state.server.empty_disk();
    world_.at(state.back_at, [&server = state.server] { server.start(); });
  }

 private:
  struct State {
    sim::Server& server;
    detail::server::MemoryDisk old_disk;
    Time back_at = Time::min();
  };

  sim::World& world_;
  const std::uint32_t mirrors_;
  std::vector<State> states_;  // By stripe, then mirror.
};

}  // namespace fablock::bench
