// The seats of offices, on every back end.
#include "membership/office_seat.hpp"

#include <mutex>
#include <set>

#include "tests/fabric/rig.hpp"

namespace fablock::test {
namespace {

constexpr PoolSpec kFull{.profile = Profile::free,
                         .seats = kMaxPeers,
                         .stripes = 2,
                         .stripe_bytes = 16 << 20,
                         .table_bytes = kData};
constexpr Seat kSeat = office_seat(1, kOfficeSeatsOfAStripe - 1);
constexpr Address kLine = kFull.stripe_bytes + kData;
constexpr SeatLines kLines{kLine + kLineBytes};

class OfficeSeats : public TwoAttached {
 protected:
  OfficeSeats() : TwoAttached(kFull) {}

  static OfficeSeat seat_at(Site& site, Pool& pool) { return {site.platform, pool, 7, kSeat, kLines}; }
  OfficeSeat seat() { return seat_at(*site_, *pool_); }
};

TEST_P(OfficeSeats, AreRevokedWithNoHarmToAnyOtherSeat) {
  ASSERT_TRUE(pool_->has_office_seats(1));
  const auto steward = pool_->attach(kSeat, 1), neighbour = pool_->attach(kSeat - 1, 1);
  write_word(*steward, kLine, 5);
  steward->complete();

  revoke(kSeat, {1, kSeat - 1, Cause::silent});

  EXPECT_THAT(attempt([&] { write_word(*steward, kLine, 6), steward->complete(); }),
              FailsWith(Errc::revoked));
  EXPECT_EQ(read_word(*ann_, kLine), 5);
  EXPECT_EQ(read_word(*neighbour, kLine), 5);
  Revocation found;
  pool_->read_revocations(kSeat, {&found, 1});
  EXPECT_THAT(found, testing::FieldsAre(1, kNoSeat, Cause::silent));
  for (const Seat other : {kSeat - kOfficeSeatsOfAStripe, kSeat % kOfficeSeatsOfAStripe, kMaxPeers - 1})
    EXPECT_EQ(pool_->revoked_through(other), 0) << other;
}

TEST_P(OfficeSeats, OfAStripeThatTheRegionLacksAreRefused) {
  EXPECT_THAT(attempt([&] { pool_->attach(office_seat(2), 1); }), FailsWith(Errc::invalid_argument));
}

TEST_P(OfficeSeats, StayTakenUntilTheirLifeIsEnded) {
  EXPECT_FALSE(seat().look(*ann_).taken);
  const std::optional<OfficeLife> first = seat().try_win(kNever);
  ASSERT_TRUE(first);
  EXPECT_EQ(seat().look(*ann_), (OfficeSeat::State{first->life, true}));
  EXPECT_FALSE(seat().try_win(kNever));

  ASSERT_TRUE(seat().end(first->life, Cause::silent, kNever));

  EXPECT_FALSE(seat().look(*ann_).taken);
  const std::optional<OfficeLife> second = seat().try_win(kNever);
  ASSERT_TRUE(second);
  EXPECT_EQ(second->life, first->life + kLifeStep);
}

TEST_P(OfficeSeats, WithAWipedDoorLoseTheirStewardBeforeTheyGetAnother) {
  const std::optional<OfficeLife> first = seat().try_win(kNever);
  ASSERT_TRUE(first);
  write_word(*ann_, kLines.door(), 0);
  ann_->complete();

  ASSERT_TRUE(seat().try_win(kNever));

  EXPECT_THAT(attempt([&] { first->fabric->complete(); }), FailsWith(Errc::revoked));
}

TEST_P(OfficeSeats, GiveNoLifeToTwoContenders) {
  std::mutex mutex;
  std::multiset<Life> won;
  together(4, [&](Site& site, unsigned /*index*/) {
    const std::shared_ptr<Pool> pool = site.pool();
    OfficeSeat contested = seat_at(site, *pool);
    const auto observer = pool->observe();
    for (int wins = 0; wins < 3;) {
      const OfficeSeat::State before = contested.look(*observer);
      const std::optional<OfficeLife> mine = contested.try_win(kNever);
      if (mine) {
        const std::lock_guard lock(mutex);
        won.insert(mine->life);
        ++wins;
      }
      if (!mine) site.platform.sleep_until(site.platform.now() + site.platform.random() % 20 * 1ms);
      if (mine || before.taken) contested.end(mine ? mine->life : before.life, Cause::left, kNever);
    }
  });
  EXPECT_EQ(std::set(won.begin(), won.end()).size(), 12);
}

INSTANTIATE_TEST_SUITE_P(, OfficeSeats,
                         testing::Values("mapped", "simulated", "served", "served_mirrored",
                                         "simulated_served"),
                         rig_name);

using OfficeSeatsOnDirect = OfficeSeats;

TEST_P(OfficeSeatsOnDirect, DoNotExist) {
  EXPECT_FALSE(pool_->has_office_seats(1));
  EXPECT_THAT(attempt([&] { pool_->attach(kSeat, 1); }), FailsWith(Errc::invalid_argument));
}

INSTANTIATE_TEST_SUITE_P(, OfficeSeatsOnDirect, testing::Values("direct"), rig_name);

using OfficeSeatsInAnOutage = OfficeSeats;

TEST_P(OfficeSeatsInAnOutage, NeedNoOtherStripe) {
  rig_->cut(0, Rig::Cut::requests);
  pool_->post_revocation(1, {1, 0, Cause::silent});

  const std::optional<OfficeLife> first = seat().try_win(kNever);
  ASSERT_TRUE(first);
  ASSERT_TRUE(seat().end(first->life, Cause::silent, kNever));
  pool_->attach(kSeat, first->life + kLifeStep)->complete();
  Revocation bobs;
  pool_->read_revocations_on(1, 1, {&bobs, 1});

  EXPECT_EQ(bobs.life, 1);
  EXPECT_EQ(other_pool_->revoked_through(1), 0)
      << "a peer's revocation is not complete until stripe 0 has it";
  rig_->heal();
}

INSTANTIATE_TEST_SUITE_P(, OfficeSeatsInAnOutage, testing::Values("simulated_served"), rig_name);

}  // namespace
}  // namespace fablock::test
