// Damage to the lines of seats makes no second owner, keeps no dead holder's lock, and is reported.
#include "membership/check.hpp"
#include "reclaim/baton.hpp"
#include "region/line_kinds.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Layout;
using detail::Line;
using detail::LineKind;

struct Target {
  LineKind kind;
  std::vector<std::size_t> checked_words;  // The others decide nothing.
};

class SeatDamage : public testing::TestWithParam<Target> {
 protected:
  static Address line(const Layout& layout, Seat seat) {
    const detail::SeatLines own = Layout::seat(seat);
    const std::array lines{own.claim(),           own.door(),    own.beat(), own.identity(), own.swept(),
                           Layout::roster_bell(), layout.baton()};
    return *std::ranges::find(lines, GetParam().kind, [&](Address at) { return kind_of(layout, at); });
  }

  // Zeroes the line for one seed in four, and otherwise flips a bit.
  static void damage(Cluster& cluster, Seat seat) {
    sim::World& world = cluster.world;
    const Address address = line(world.layout(), seat);
    Line contents = detail::read_line(world.memory(), address);
    const std::size_t word = world.seed() / 4 % contents.size();
    const bool zeroed = world.seed() % 4 == 0;
    contents.at(word) ^= std::uint64_t{1} << world.random(64);
    detail::write_line(world.memory(), address, zeroed ? Line{} : contents);

    const std::vector<std::size_t>& checked = GetParam().checked_words;
    if (zeroed ? checked.empty() : std::ranges::count(checked, word) == 0) return;
    sim::Process& checker = world.start_process();
    EXPECT_TRUE(baton_is_damaged(world.memory(), world.layout()) ||
                !check_seats(world.memory(), *checker.pool(), world.layout()).empty());
  }

  static void for_each_seed(const std::function<void(Cluster&)>& trial) {
    for (std::uint64_t seed = 1; seed <= (kSanitized ? 8 : 64); ++seed) {
      SCOPED_TRACE(detail::text("seed ", seed));
      Cluster cluster({.seats = 3, .dead_after = 20ms, .world = {.seed = seed}});
      trial(cluster);
    }
  }
};

TEST_P(SeatDamage, OfALiveHolderLetsNobodyElseIn) {
  for_each_seed([](Cluster& cluster) {
    const Peer& holder = cluster.join();
    Guard held = holder.lock();
    holder.process.pause_for(5ms);  // So that no beat mends it at once.
    cluster.world.run_for(100us);
    damage(cluster, holder.seat());
    for (const Peer* joiner : cluster.join_many(2))
      EXPECT_THAT(joiner->domain.lock(1ms), FailsWith(Errc::timeout));
    EXPECT_THAT(cluster.world.start_process().open(), FailsWith(Errc::no_seat));
    EXPECT_TRUE(held.unlock());
  });
}

TEST_P(SeatDamage, OfADeadHolderCostsNeitherItsDomainNorItsSeat) {
  for_each_seed([](Cluster& cluster) {
    const Peer& holder = cluster.join();
    const Guard dead = holder.lock();
    holder.process.kill(Fate::landed);
    damage(cluster, holder.seat());
    for (const Peer* joiner : cluster.join_many(3)) EXPECT_TRUE(joiner->lock().dirty());
  });
}

TEST_P(SeatDamage, OfAnEmptySeatDoesNotKeepItEmpty) {
  if (GetParam().kind == LineKind::occupant) GTEST_SKIP() << "an empty seat has none";
  for_each_seed([](Cluster& cluster) {
    damage(cluster, 1);
    for (const Peer* joiner : cluster.join_many(3)) EXPECT_FALSE(joiner->lock().dirty());
  });
}

INSTANTIATE_TEST_SUITE_P(, SeatDamage,
                         testing::Values(Target{LineKind::seat_claim, {}}, Target{LineKind::seat_door, {1}},
                                         Target{LineKind::beat, {1, 2, 3, 4}},
                                         Target{LineKind::occupant, {0, 1, 2, 3, 4, 5, 6, 7}},
                                         Target{LineKind::swept, {0}}, Target{LineKind::roster_bell, {}},
                                         Target{LineKind::baton, {0}}));

}  // namespace
}  // namespace fablock::test
