// A domain stands still while its heir is off its core, so an heir must not give that up.
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// Every yield may cost so long.
constexpr sim::WorldOptions beside_others(Duration longest_yield) {
  sim::WorldOptions world = kSteady;
  world.longest_yield = longest_yield;
  return world;
}

// Bob has waited long enough to say that he is outside. From when he takes that back, he has one line to
// read.
TEST(AnHeirThatWasOutside, EntersWithNoRingAndNoPause) {
  for (const Duration longest_yield : {0ms, 4ms}) {
    SCOPED_TRACE(longest_yield.count());
    Trio trio({.seats = 3, .world = beside_others(longest_yield)});
    Guard held = trio.ann.lock();
    auto entered = trio.bob.process.async([&] {
      const Guard guard = trio.bob.lock();
      return trio.world.now();
    });
    trio.world.run_for(7ms);
    detail::Time came_back{};
    std::optional<Meter> meter;
    trio.bob.process.before_write(trio.slot(trio.bob), [&] {
      came_back = trio.world.now();
      meter.emplace(trio, trio.bob);
    });
    held.unlock().value();
    const detail::Time inside = entered.get();
    ASSERT_TRUE(meter) << kSceneNotSet;
    EXPECT_LE((inside - came_back) / trio.bob.process.pool()->costs().access, 3);
    EXPECT_EQ(meter->writes(trio.lines().bell()), 0);
  }
}

}  // namespace
}  // namespace fablock::test
