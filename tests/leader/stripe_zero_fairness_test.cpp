// Promise 5 on a stripe that answers, for a holder that has lost the stripe where joiners show.
#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

TEST_F(TwoStripes, HolderThatCannotHearOfAJoinerPassesItOver) {
  Guard held = far.lock().value();
  world.servers().wires().cut(process.number(), server(0).machine(), 10s);
  world.run_for(200ms);
  sim::Process& joiner = world.start_process();
  const Domain joiners = joiner.open()->find("far").value();
  auto waiting = joiner.async([&] { return joiners.lock(5s); });
  world.run_for(100ms);
  const std::uint64_t epoch = held.epoch();
  held.unlock().value();
  EXPECT_TRUE(far.try_lock().is(Errc::busy));
  EXPECT_EQ(waiting.get(5s).value().epoch(), epoch + 1);
}

}  // namespace
}  // namespace fablock::test
