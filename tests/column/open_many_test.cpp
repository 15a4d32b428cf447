// Opening so many domains that their locks are left for their first use.
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class OpenMany : public testing::Test {
 protected:
  // The call is judged by its length, so a few names will do.
  static Texts many_names() {
    Texts names(10'001, "a");
    names[1] = std::string("b");
    return names;
  }

  Scene scene;
  Peer& owner = scene.join();
  Column theirs = owner.columns({"a", "b"}).back();
  Peer& opener = scene.join();
  Column mine{opener.table.domains(many_names()).value()[1]};
};

TEST_F(OpenMany, TheFirstTryTakesAFreeLock) { EXPECT_TRUE(mine.domain().try_lock()); }

TEST_F(OpenMany, TheFirstLockWaitsForAHolderAndHearsOfItsDeath) {
  const Guard held = theirs.domain().lock().value();
  EXPECT_TRUE(mine.domain().try_lock().is(Errc::busy));
  scene.revoke(owner);
  EXPECT_TRUE(mine.domain().lock()->dirty());
}

TEST_F(OpenMany, TheFirstAppendFindsAGrowth) {
  theirs.domain().grow(4 * kPage).value();
  mine.append(bytes("row")).value();
  EXPECT_EQ(mine.domain().size(), 4 * kPage);
  EXPECT_EQ(rows_unlocked(theirs), Texts{"row"});
}

TEST_F(OpenMany, TheFirstAppendDoesNotReachALaterDomain) {
  owner.table.remove("b").value();
  const Column later = owner.column("b");
  EXPECT_TRUE(mine.append(bytes("row")).is(Errc::deleted));
  EXPECT_TRUE(mine.domain().lock().is(Errc::deleted));
  EXPECT_EQ(rows_unlocked(later), Texts{});
}

TEST(ManyNames, ShareTheirRoundTripsToFourStripes) {
  constexpr auto kRoundTrip = 10ms;
  sim::World world({.servers = {{.round_trip = kRoundTrip}}});
  world.format({.peers = 4, .domains = 2048, .size = 1 << 28, .dead_after = 10s, .stripes = 4});
  Texts names(2048);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = std::to_string(i);
  const auto round_trips_to_open = [&] {
    const Table table = world.start_process().open().value();
    const auto start = world.now();
    table.domains(names, kPage).value();
    return (world.now() - start) / kRoundTrip;
  };
  const Table remover = world.start_process().open().value();
  const auto before_removal = world.now();
  remover.remove_all(names).value();
  EXPECT_LE((world.now() - before_removal) / kRoundTrip, 200) << "to find that none is there";
  EXPECT_LE(round_trips_to_open(), 100) << "to create them";
  EXPECT_LE(round_trips_to_open(), 45);
}

}  // namespace
}  // namespace fablock::test
