#include "sim/search/lone_steward.hpp"

#include <fmt/format.h>

#include "lock/office/candidacy.hpp"
#include "steward/steward.hpp"

namespace fablock::sim {

void work_as_steward(World& world, Checker& checker, Process& process, std::uint32_t stripe,
                     detail::Rank rank) {
  const auto a_while = [&] {
    return std::chrono::microseconds(20 + world.random(64'000 >> world.random(10)));
  };
  std::shared_ptr<detail::Pool> pool;
  std::unique_ptr<detail::Fabric> observer;
  std::optional<detail::Candidacy> candidacy;
  for (;; process.sleep_for(a_while())) {
    const Result<> turn = detail::attempt([&] {
      if (!candidacy) {
        observer.reset();
        pool = process.pool();
        observer = pool->observe();
        detail::OfficeSpaces spaces(world.layout());
        candidacy.emplace(process.platform(), *pool, *observer,
                          offices_on(spaces, *observer, pool->costs(), stripe).at(0), rank);
      }
      const std::unique_ptr<detail::Stewardship> held = candidacy->try_take();
      if (!held) return;
      detail::Steward steward(held->term());
      steward.run({}, a_while());
      world.random(2) == 0 ? held->term().close() : void(steward.resign());
    });
    process.stop_if_dead();
    if (turn || turn.is(Errc::revoked) || (turn.is(Errc::unavailable) && world.options().servers)) continue;
    checker.fail(fmt::format("the steward p{} got the error {}", process.number(), turn.error().what()));
  }
}

}  // namespace fablock::sim
