// What the simulator's checker knows, on which its verdicts rest.
#include "sim/check/checker.hpp"

#include <gmock/gmock.h>

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre, testing::Field;

TEST(SimChecker, KnowsOfALifeThatHasOpenedNoLock) {
  World world({.seed = 1});
  Checker checker(world, {.peers = 2, .domains = 4});
  Process& process = world.start_process();
  const Table table = process.open().value();
  table.domain("x")->lock().value();
  const Life first = table.identity().life;
  process.at_mark("join.won_seat", [&] { process.kill(); });
  process.revoke();
  world.run_for(1s);
  ASSERT_FALSE(process.alive());
  EXPECT_THAT(checker.lives_of(process), ElementsAre(Field(&Checker::Party::life, first),
                                                     Field(&Checker::Party::life, testing::Gt(first))));
}

}  // namespace
}  // namespace fablock::sim
