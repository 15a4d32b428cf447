// Two peers of a region with two served stripes, in the simulator.
#pragma once

#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

// The domains are dealt in turn, so "far" and "farther" are on stripe 1.
class TwoStripes : public testing::Test {
 protected:
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 512 << 20, .dead_after = 20s, .stripes = 2});
    return world.start_process();
  }

  sim::Server& server(std::uint32_t stripe) { return world.servers().server(stripe); }
  void move_stripe_away(detail::Duration distance) {
    world.servers().wires().set_distance(server(1).machine(), distance);
  }
  bool keeps_its_life() { return world.revoked_through(identity.seat) < identity.life; }
  Result<Guard> rival_locks(const Domain& domain) { return rival.find(domain.name())->lock(10s); }

  sim::World world{{.servers = {{}}}};
  sim::Process& process = formatted(world);
  Table table = process.open().value();
  const Identity identity = table.identity();
  Table rival = world.start_process().open().value();
  Domain far = table.domain("far", 100 << 20).value();
  Domain near = table.domain("near", kPage).value();
  Domain farther = table.domain("farther", kPage).value();
};

}  // namespace fablock::test
