// What a backup's request for a hush does to a leader, in the simulator.
#include "membership/hush.hpp"

#include "fablock/stop.hpp"
#include "membership/patience.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

struct Hushed : testing::Test {
  Hushed() {
    request->ask();
    scene.world.run_for(100ms);
  }

  sim::Task<Result<>> start_a_write(Guard& on) {
    return leader.process.async([&on] { return on.write(0, bytes("x")); });
  }
  bool ends_within(detail::Duration time, const sim::Task<Result<>>& write) {
    scene.world.run_for(time);
    return write.done();
  }

  Scene scene;
  Peer& leader = scene.join();
  Guard guard = leader.table.domain("led", kPage)->lock().value();
  sim::Process& asker = scene.world.start_process();
  const Table askers_table = asker.open({.lease = 1h}).value();
  const std::shared_ptr<detail::Tenure> askers_life =
      detail::Access::peer(askers_table).tenure(detail::kNever);
  std::optional<detail::HushRequest> request{std::in_place, *askers_life->member};
};

TEST_F(Hushed, ALeaderRestsUntilTheEnd) {
  auto write = start_a_write(guard);
  EXPECT_FALSE(ends_within(1s, write));
  request.reset();
  EXPECT_TRUE(ends_within(50ms, write));
  EXPECT_TRUE(write.get());
}

TEST_F(Hushed, ItEndsWithTheAskersLife) {
  auto write = start_a_write(guard);
  EXPECT_FALSE(ends_within(10ms, write));
  asker.revoke();
  EXPECT_TRUE(ends_within(250ms, write));
}

TEST_F(Hushed, AnAskerThatNeverEndsItIsHeededOnlyForAWhile) {
  auto write = start_a_write(guard);
  EXPECT_FALSE(ends_within(detail::patience::kLongestHush - 200ms, write));
  EXPECT_TRUE(ends_within(200ms, write));
  scene.join();  // Its ring has the request read again.
  scene.world.run_for(100ms);
  auto next = start_a_write(guard);
  EXPECT_TRUE(ends_within(1ms, next));
}

TEST_F(Hushed, AHoldThatBeginsLaterGoesOn) {
  Guard later = leader.table.domain("other", kPage)->lock().value();
  auto write = start_a_write(later);
  EXPECT_TRUE(ends_within(1ms, write));
}

TEST_F(Hushed, HushOutrunsDeadline) {
  auto growth = leader.process.async([&] { return guard.grow(2 * kPage, 100ms); });
  ASSERT_TRUE(ends_within(110ms, growth));
  EXPECT_TRUE(growth.get().is(Errc::timeout));
  EXPECT_TRUE(guard.held());
}

TEST_F(Hushed, AStopEndsTheWait) {
  std::stop_source source;
  auto write = leader.process.async([&] {
    const StopScope scope(source.get_token());
    return guard.write(0, bytes("x"));
  });
  EXPECT_FALSE(ends_within(10ms, write));
  source.request_stop();
  EXPECT_TRUE(ends_within(10ms, write));
}

}  // namespace
}  // namespace fablock::test
