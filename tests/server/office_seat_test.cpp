// What a server keeps of the offices' seats.
#include "fabric/life_step.hpp"
#include "fabric/word/client.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using detail::kLifeStep;

constexpr detail::Seat kSeat = detail::office_seat(1, 3);

TEST(ServedOfficeSeat, StaysRevokedThroughARestart) {
  Served served(striped_table(2));
  revoke_fully(*served.pool(), kSeat, kLifeStep);
  revoke_fully(*served.pool(), small_table().peers - 1, 2 * kLifeStep);
  served.stop(1);
  served.start(1);

  const auto pool = served.pool();
  ASSERT_TRUE(eventually([&] { return pool->has_office_seats(1); }));
  EXPECT_THAT(failure_of([&] { publish(*pool->attach(kSeat, kLifeStep), data_line(*pool, 0, 1), 1); }),
              fails_with(Errc::revoked));
  EXPECT_EQ(pool->revoked_through(kSeat), kLifeStep);
  EXPECT_EQ(pool->revoked_through(kSeat + 1), 0);
}

TEST(ServedOfficeSeat, NeedsNoOtherStripeThoughItsStewardOpenedTheRegionBeforeAnyPeer) {
  Served served(striped_table(2));
  const auto standby = served.pool();
  ASSERT_TRUE(eventually([&] { return standby->has_office_seats(1); }));
  served.pool()->attach(0, kLifeStep);
  served.stop(0);
  EXPECT_NO_THROW(publish(*standby->attach(kSeat, kLifeStep), data_line(*standby, 0, 1), 1));
}

TEST(ServedOfficeSeat, CannotWriteToAnotherStripe) {
  const Served served(striped_table(2));
  const auto pool = served.pool();
  ASSERT_TRUE(eventually([&] { return pool->has_office_seats(1); }));
  EXPECT_THAT(failure_of([&] { publish(*pool->attach(kSeat, kLifeStep), data_line(*pool, 0), 1); }),
              fails_with(Errc::revoked, "belongs to an office of stripe 1"));
}

TEST(ServedOfficeSeat, LosesItsStewardInARestore) {
  const Served served(striped_table(2));
  revoke_fully(*served.pool(), kSeat, kLifeStep);
  detail::word::restore_pool(served.url(), {}, [](Pool& pool, std::chrono::seconds /*age*/) {
    EXPECT_EQ(pool.revoked_through(kSeat), 2 * kLifeStep);
  });
}

TEST(ServedOfficeSeat, KeepsTheRevocationsOfAFileThatWasMapped) {
  const TemporaryRegion region(striped_table(2));
  revoke_fully(*detail::open_pool(region.path(), {}), kSeat, kLifeStep);
  const detail::word::LocalServers servers({.region = region.path(), .memory = true});
  const auto pool = detail::open_pool(servers.url(), {});
  EXPECT_TRUE(eventually([&] { return pool->revoked_through(kSeat) == kLifeStep; }));
}

}  // namespace
}  // namespace fablock::test
