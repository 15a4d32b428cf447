// A simulated region with processes that hold its offices.
#pragma once

#include "fabric/access.hpp"
#include "lock/office/candidacy.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

using namespace detail;

inline FormatOptions table_with_offices() { return {.peers = 4, .domains = 8, .size = 8 << 20}; }

inline OfficeMap first_office(sim::World& world, const Costs& costs = {}, std::uint32_t stripe = 0) {
  return offices_in(world.layout(), read_office_space(world.memory(), world.layout(), stripe), costs).at(0);
}

// A peer, which takes offices as its ordinary life.
struct OfficePeer {
  explicit OfficePeer(sim::World& world, std::optional<std::uint32_t> host = {})
      : process(world.start_process(host)) {}

  std::unique_ptr<Term> try_take(const OfficeMap& map) const {
    return Term::try_take(life->locks.candidate(), map);
  }
  std::unique_ptr<Term> take(const OfficeMap& map) const {
    for (;; process.sleep_for(Duration(process.platform().random() % 200'000))) {
      if (std::unique_ptr<Term> term = try_take(map)) return term;
    }
  }

  sim::Process& process;
  const Table table = process.open().value();
  const std::shared_ptr<Tenure> life = Access::peer(table).tenure(kNever);
};

// A process that takes an office in that office's own seat.
struct OfficeContender {
  OfficeContender(sim::World& world, Rank rank, std::uint32_t stripe = 0)
      : process(world.start_process()),
        candidacy(process.platform(), *pool, *observer, first_office(world, pool->costs(), stripe), rank) {}

  std::unique_ptr<Stewardship> take() {
    for (;; process.sleep_for(OfficeWatch::kInterval)) {
      if (std::unique_ptr<Stewardship> held = candidacy.try_take()) return held;
    }
  }

  sim::Process& process;
  const std::shared_ptr<Pool> pool = process.pool();
  const std::unique_ptr<Fabric> observer = pool->observe();
  Candidacy candidacy;
};

}  // namespace fablock::test
