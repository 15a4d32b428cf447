// A steward that stands by beside a stripe's leader, in the simulator.
#pragma once

#include "steward/standby.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {

// Call it on a thread of the process. It serves whenever it can.
inline void stand_by(sim::Process& process, const detail::OfficeMap& map) {
  const std::shared_ptr<detail::Pool> pool = process.pool();
  detail::Standby{process.platform(),
                  *pool,
                  map,
                  detail::Rank::beside_leader,
                  [&](const auto& serve) { serve(*pool); },
                  [&] { return process.alive(); }}
      .run({});
}

}  // namespace fablock::test
