// A reclaim costs what the dead held, and not the size of the table or the number of peers.
#include "lock/footprint.hpp"

#include "fablock/column.hpp"
#include "table/open_domain.hpp"
#include "tests/faults/crowd.hpp"

namespace fablock::test {
namespace {

using detail::DomainIndex;

struct Way {
  std::string name;
  sim::WorldOptions world;
};

class Footprint : public testing::TestWithParam<Way>, public Cluster {
 protected:
  static constexpr std::uint32_t kDomains = 600;

  Footprint() : Cluster({.seats = 3, .domains = kDomains, .world = GetParam().world}) {
    std::vector<std::string> names;
    while (names.size() + 1 < kDomains) names.push_back(name_of(names.size() + 2));
    ann.table.domains(names, 4096).value();
  }

  static std::string name_of(DomainIndex index) { return detail::text("d", index); }
  static Guard lock(const Peer& peer, DomainIndex index) {
    return peer.table.find(name_of(index))->lock(1s).value();
  }

  detail::OfficeMap map() {
    return {world.layout(), read_office_space(world.memory(), world.layout(), 0), {}};
  }
  bool has(Seat seat, DomainIndex index) { return footprint_has(world.memory(), map(), seat, index); }
  std::size_t size_of(const Peer& peer) {
    std::size_t size = 0;
    for (DomainIndex index = 1; index <= kDomains; ++index) size += has(peer.seat(), index) ? 1 : 0;
    return size;
  }

  const std::vector<Peer*> peers = join_many(3);
  const Peer &ann = *peers[0], &bob = *peers[1], &eve = *peers[2];
};

INSTANTIATE_TEST_SUITE_P(, Footprint, testing::Values(Way{"memory", kSteady}, Way{"served", served()}),
                         kByName);

TEST_P(Footprint, ASweepReadsOnlyTheRecordsThatTheDeadHadAPartIn) {
  const Guard dead = lock(eve, 300);
  const auto records = std::make_shared<std::set<Address>>();
  const Address first = lines().record(), stride = world.layout().domain(2).record() - first;
  world.on_step([=, this](sim::Process&, const sim::Step& step) {
    const bool is_a_record = step.address - first < kDomains * stride && (step.address - first) % stride == 0;
    if (is_a_record && world.scheduler().current().name == "fablock-sweep") records->insert(step.address);
  });
  crash(eve);
  await_mark("sweep.finished");
  EXPECT_TRUE(record(300).dirty);
  EXPECT_THAT(*records, testing::Contains(world.layout().domain(300).record()));
  EXPECT_LT(records->size(), 5U);
}

TEST_P(Footprint, AnAppendAfterADeathReadsNoOtherDomainsRecord) {
  const Guard dead = eve.lock();
  crash(eve);
  await_mark("sweep.finished");
  const Meter meter(*this, bob);
  Column(bob.domain).append({}).value();
  EXPECT_EQ(meter.reads(world.layout().domain(300).record()), 0);
}

TEST_P(Footprint, IsReadAfresh) {
  const auto tenure = detail::Access::open(ann.domain)->peer().tenure(detail::kNever);
  const auto shows_eve = [&] {
    return detail::Footprints(*tenure->member, 0, every_seat(world.layout())).seats_in(300).test(eve.seat());
  };
  EXPECT_FALSE(shows_eve());
  const Guard guard = lock(eve, 300);
  EXPECT_TRUE(shows_eve());
}

TEST_P(Footprint, ThatIsDamagedHidesNoDomain) {
  const Guard dead = eve.lock();
  for (std::uint32_t line = 0; line < detail::OfficeMap::kFootprintLines; ++line)
    detail::write_line(world.memory(), map().footprint(eve.seat(), line), {});
  crash(eve);
  checker.await_reclaim();
  EXPECT_TRUE(record().dirty);
}

TEST_P(Footprint, KeepsWhatTheSeatsLastLifeHeldUntilThatIsSwept) {
  for (const Peer* peer : peers) stall_sweeper(*peer);
  const Seat seat = eve.seat();
  const Guard dead = lock(eve, 300);
  crash(eve);
  sim::Process& next = world.start_process();
  next.at_step(
      0, [&] { next.sleep_for(100ms); }, "fablock-sweep");
  const Table table = next.open().value();
  table.domain(kDomainName)->lock().value();
  ASSERT_FALSE(record(300).dirty) << kSceneNotSet;
  EXPECT_TRUE(has(seat, 300));
  await([&] { return record(300).dirty; });
}

TEST_P(Footprint, HasADomainThatItsSweeperRepairs) {
  const Guard dead = lock(eve, 300);
  const auto repairs = std::make_shared<int>(0);
  world.on_mark([=, this](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (branch != "repair.dead_holder") return;
    ++*repairs;
    EXPECT_TRUE(has(process.identity().seat, 300));
  });
  crash(eve);
  await_mark("sweep.finished");
  EXPECT_GT(*repairs, 0);
}

TEST_P(Footprint, OverANetworkShrinksToWhatIsHeldAndOnMemoryNever) {
  const Guard kept = bob.lock();
  for (DomainIndex index = 2; index < 400; ++index) lock(bob, index);
  EXPECT_EQ(size_of(bob) == kDomains, GetParam().world.servers.has_value())
      << "a busy life saves itself the writes";
  world.run_for(1100ms);
  for (DomainIndex index = 2; index < 40; ++index, world.run_for(5ms)) lock(bob, index);
  EXPECT_TRUE(has(bob.seat(), kDomainIndex));
  EXPECT_EQ(size_of(bob) < 30, GetParam().world.servers.has_value());
}

TEST(Footprints, SpareALargeRepairTheSlotsOfBystandersAndNotThoseOfWaiters) {
  Crowd crowd({.seats = 8, .domains = 100, .world = served()});
  const Peer &holder = *crowd.peers[0], &waiter = *crowd.peers[2], &bystander = *crowd.peers[3];
  const Guard dead = holder.lock();
  Asking asking = crowd.queue(waiter);
  waiter.process.pause();
  const Meter meter(crowd, *crowd.peers.back());
  crowd.crash(holder);
  crowd.await_mark("sweep.finished");
  EXPECT_EQ(meter.reads(crowd.lines().slot(bystander.seat())), 0);
  EXPECT_GT(meter.reads(crowd.lines().slot(waiter.seat())), 0);
  EXPECT_TRUE(crowd.record().owned && crowd.record().seat == waiter.seat());
  waiter.process.resume();
  EXPECT_TRUE(asking.get().value().dirty());
}

TEST(ACrowd, OfWhichHalfDieHasFewSweepers) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  constexpr std::uint32_t kPeers = 136;
  Cluster cluster({.seats = kPeers, .domains = kPeers, .dead_after = 50ms});
  const std::vector<Peer*> peers = cluster.join_at_once(kPeers, 8us);
  std::vector<Guard> dead;
  for (const Peer* peer : peers) {
    if (peer->seat() % 2 == 0)
      dead.push_back(peer->table.domain(detail::text("d", dead.size()))->lock().value());
  }
  const auto passes = std::make_shared<int>(0);
  cluster.world.on_mark([=](sim::Process&, std::string_view branch, std::uint64_t) {
    *passes += branch == "sweep.pass" ? 1 : 0;
  });
  for (const Peer* peer : peers) {
    if (peer->seat() % 2 != 0) continue;
    peer->process.kill();
    peer->process.revoke();
  }
  cluster.await_mark("sweep.finished", kPeers / 2);
  cluster.world.run_for(30ms);  // For the last peers to hear of it.
  cluster.checker.await_reclaim();
  EXPECT_LE(*passes, 10);
}

}  // namespace
}  // namespace fablock::test
