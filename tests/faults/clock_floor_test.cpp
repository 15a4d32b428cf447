// The floor that the clock gives to epochs, against servers that go back to a snapshot with no trace.
#include "catalogue/clock_floor.hpp"

#include "restore/margins.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

using detail::Epoch;
using detail::server::MemoryDisk;

constexpr Duration kYear = 365 * 24h;

// Its parameter is the number of mirrors.
class ClockFloor : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  ClockFloor() { world_.format({.peers = 4, .domains = 4, .dead_after = 1s}); }

  // The epoch of a new process's last grant. That process has left when it returns.
  Epoch grant(int times = 1) {
    const Domain domain = world_.start_process().open({.join_timeout = 10s})->domain("job").value();
    Epoch epoch = 0;
    while (times-- > 0) epoch = domain.lock(1s)->epoch();
    return epoch;
  }

  // A lone server, or two mirrors of three.
  std::vector<sim::Server*> majority() {
    std::vector<sim::Server*> servers;
    for (std::uint32_t mirror = 0; mirror <= GetParam() / 2; ++mirror)
      servers.push_back(&world_.servers().server(0, mirror));
    return servers;
  }

  // A leader that outlasted it would keep its term and every write, so that would be no new start.
  void restart(const std::function<void(sim::Server&)>& meanwhile = [](sim::Server&) {}) {
    world_.servers().leader(0).kill();
    for (sim::Server* server : majority()) server->kill();
    for (sim::Server* server : majority()) meanwhile(*server);
    world_.servers().start_all();
  }

  sim::World world_{{.servers = {{.round_trip = kRoundTrip, .mirrors = GetParam()}}}};
};

INSTANTIATE_TEST_SUITE_P(Served, ClockFloor, testing::Values(1, 3),
                         [](const auto& info) { return info.param == 1 ? "Alone" : "ByMirrors"; });

TEST_P(ClockFloor, RaisesEpochsOnceForEachStartAndNotInANewRegion) {
  EXPECT_EQ(grant(), 1U);
  world_.shift_date(1h);
  EXPECT_EQ(grant(), 2U);
  restart();
  const Epoch raised = grant();
  EXPECT_GE(raised, detail::EpochTick(1h).count());
  world_.shift_date(1h);
  EXPECT_EQ(grant(), raised + 1);
}

// A third mirror may lead through such a restart, which is then no new start.
TEST_P(ClockFloor, RisesAtARestartOfTheMajorityUnlessTheLeaderOutlastsIt) {
  Epoch last = grant();
  for (int hours = 1; hours <= 3; ++hours) {
    world_.shift_date(1h);
    const bool new_start = std::ranges::count(majority(), &world_.servers().leader(0)) != 0;
    for (sim::Server* server : majority()) server->kill();
    world_.servers().start_all();
    const Epoch next = grant();
    EXPECT_GT(next, std::exchange(last, next));
    EXPECT_GE(next, new_start ? detail::EpochTick(hours * 1h).count() : 0);
  }
}

TEST_P(ClockFloor, KeepsEpochsFromRepeatingAfterARollback) {
  grant();
  // The third mirror hears of nothing before the first rollback. It would notice a second.
  if (GetParam() == 3) world_.servers().server(0, 2).kill();
  std::map<sim::Server*, MemoryDisk> snapshot;
  for (sim::Server* server : majority()) snapshot.emplace(server, server->disk());
  const auto undo_revocations = world_.servers().snapshot_revocations();
  for (int rollback = 0; rollback < (GetParam() == 3 ? 1 : 3); ++rollback) {
    const Epoch highest = grant(50);
    restart([&](sim::Server& server) { server.disk() = snapshot.at(&server); });
    undo_revocations();
    EXPECT_GT(grant(), highest);
  }
}

TEST_P(ClockFloor, CoversADomainThatStartsAboveABusyOneThatWasRemoved) {
  grant();
  detail::Root root = detail::read_root(world_.memory(), world_.layout());
  root.epoch_floor = 100'000'000;
  detail::write_root(world_.memory(), world_.layout(), root);
  restart();
  const Epoch first = grant();
  EXPECT_GT(first, root.epoch_floor);
  world_.shift_date(1s);
  restart();
  const Epoch by_the_clock = grant() - first;
  EXPECT_THAT(by_the_clock, testing::AllOf(testing::Ge(1024), testing::Lt(100 * 1024)));
}

TEST_P(ClockFloor, NeverLowersAnEpochWhenTheClockGoesBack) {
  Epoch last = grant();
  for (const Duration shift : {-kYear, 2 * kYear, -100 * kYear}) {
    world_.shift_date(shift);
    restart();
    const Epoch epoch = grant();
    EXPECT_GT(epoch, last);
    last = epoch;
  }
}

// The backup is of the new region, and its restore has no clock to go by.
TEST_P(ClockFloor, StaysBelowARestoreHoweverWildTheClock) {
  grant();
  for (int start = 0; start < 4; ++start) {
    world_.shift_date(50 * kYear);
    restart();
    world_.start_process().open({.join_timeout = 10s})->domain("job").value().lock().value();
    world_.start_process().open()->remove("job").value();  // Which raises the root's floor.
  }
  const Epoch room = detail::past_lost_writes({}, {}).epoch - grant();
  EXPECT_THAT(room, testing::AllOf(testing::Gt(Epoch{1} << 38), testing::Le(Epoch{1} << 39)));
}

TEST_P(ClockFloor, CostsADomainOneRoundTripOnce) {
  grant();
  world_.shift_date(1s);
  restart();
  sim::Process& process = world_.start_process();
  const Domain domain = process.open({.join_timeout = 10s})->domain("job").value();
  const auto time_to_lock = [&] {
    const detail::Time began = world_.now();
    const Guard guard = domain.try_lock().value();
    return world_.now() - began;
  };
  const Duration first = time_to_lock(), second = time_to_lock();
  EXPECT_LT(second, (GetParam() == 1 ? 2 : 3) * kRoundTrip);
  EXPECT_GT(first, second);
  EXPECT_LT(first, second * 5 / 2);
}

TEST_P(ClockFloor, ThatIsDamagedStopsNothingAndIsReported) {
  grant();
  detail::Line line = detail::read_line(world_.memory(), detail::kClockFloorLine);
  line[0] ^= std::uint64_t{1} << 47;
  detail::write_line(world_.memory(), detail::kClockFloorLine, line);
  restart();
  EXPECT_EQ(grant(), 2U);
  EXPECT_THAT(detail::check_catalogue(world_.memory(), world_.layout()), testing::SizeIs(1));
}

// The checker sees to it that the others' epochs rise, though their own floors are lower.
TEST(SkipToTheFloor, ThatIsCutShortAtAnyStepLosesNoWaiterAndRepeatsNoEpoch) {
  constexpr Epoch kFloor = 1'000'000;
  for (const Fate fate : {Fate::lost, Fate::landed, Fate::torn}) {
    at_every_step_of_a_cluster([&](Cluster& cluster, std::uint64_t step) {
      const std::vector<Peer*> peers = cluster.join_many(3);
      detail::Access::peer(peers[0]->table).tenure(detail::kNever)->locks.set_floor(kFloor);
      auto one = peers[1]->take_turns(2), other = peers[2]->take_turns(2);
      const bool struck = cluster.interrupt(
          peers[0]->process, step, [&] { cluster.crash(*peers[0], fate); },
          [&] {
            const Result<Guard> guard = peers[0]->domain.lock(1s);
            EXPECT_TRUE(!peers[0]->process.alive() || guard->epoch() == kFloor);
          });
      EXPECT_EQ(one.get() + other.get(), 4);
      peers[1]->lock();
      return struck;
    });
  }
}

}  // namespace
}  // namespace fablock::test
