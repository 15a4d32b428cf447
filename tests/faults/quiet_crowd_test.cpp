// A crowd behind servers, whose peers beat seldom unless they have a part in a domain.
#include "membership/silence.hpp"
#include "sim/net/servers.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

class QuietCrowd : public testing::Test {
 protected:
  static constexpr std::uint32_t kPeers = 36, kStripes = 3;
  static constexpr std::chrono::milliseconds kLease = 500ms, kReclaim = 250ms;

  struct Member {
    sim::Process* process;
    Table table;
    Domain domain;
  };

  explicit QuietCrowd(std::chrono::milliseconds lease = kLease) {
    world.format({.peers = kPeers, .domains = 8, .size = 64 << 20, .dead_after = lease, .stripes = kStripes});
    while (peers.size() < kPeers) {
      sim::Process& process = world.start_process();
      const Table table = process.open().value();
      peers.emplace(table.identity().seat, Member{&process, table, table.domain(kDomainName, 4096).value()});
    }
    world.run_for(1s);
    world.on_revoked([this](Seat seat, const detail::Revocation&) { revoked.push_back(seat); });
  }
  void TearDown() override { world.shut_down(); }

  // Those that the stripe's server sends to the peers in a second.
  std::uint64_t packets_of(std::uint32_t stripe, Duration length) {
    const auto sent = [&] {
      std::uint64_t sum = 0;
      for (const auto& [seat, peer] : peers)
        sum +=
            world.servers().wires().packets(world.servers().server(stripe).machine(), peer.process->number());
      return sum;
    };
    const std::uint64_t before = sent();
    world.run_for(length);
    return (sent() - before) * 1s / length;
  }
  // The waiter sits too far from the holder to be one of its watchers.
  Member& holder() { return peers.at(kHolder); }
  Member& waiter() { return peers.at(kHolder + kPeers / 2); }
  void kill_in_a_short_hold() {
    held = holder().domain.lock().value();
    holder().process->kill();
  }
  bool is_reclaimed() { return detail::read_record(world.memory(), world.layout(), kDomainIndex).dirty; }

  static constexpr Seat kHolder = 5;
  sim::World world{served(1ms)};
  std::map<Seat, Member> peers;
  std::optional<Guard> held;
  std::vector<Seat> revoked;
};

TEST_F(QuietCrowd, CostsItsServersFewPackets) {
  EXPECT_LT(packets_of(0, 1s), 300);
  EXPECT_LT(packets_of(1, 1s), kPeers / 2);
}

TEST_F(QuietCrowd, RevokesAPeerThatHoldsNothingOnlyAfterSeconds) {
  holder().domain.lock()->unlock().value();
  world.run_for(kLease / 2);
  holder().process->kill();
  world.run_for(detail::patience::kQuietPeer - 1s);
  EXPECT_THAT(revoked, testing::IsEmpty());
  world.run_for(2s);
  EXPECT_THAT(revoked, testing::ElementsAre(kHolder));
}

TEST_F(QuietCrowd, AWaiterRevokesAPeerThatDiedInAShortHold) {
  kill_in_a_short_hold();
  EXPECT_TRUE(waiter().domain.lock(kLease + 2 * kReclaim).value().dirty());
}

TEST_F(QuietCrowd, SoDoesAPeerThatOnlyTries) {
  kill_in_a_short_hold();
  const detail::Time killed = world.now();
  while (!waiter().domain.try_lock() && world.now() < killed + 2s) world.run_for(100ms);
  EXPECT_LT(world.now() - killed, kLease + 2 * kReclaim);
}

TEST_F(QuietCrowd, ALongHoldKeepsItsLeaseUntilItsPeerDies) {
  held = holder().domain.lock().value();
  EXPECT_TRUE(waiter().domain.lock(4 * kLease).is(Errc::timeout));
  world.run_for(kLease);
  EXPECT_THAT(revoked, testing::IsEmpty());
  holder().process->kill();
  EXPECT_TRUE(world.run_until([&] { return is_reclaimed(); }, kLease + 2 * kReclaim));
}

TEST_F(QuietCrowd, ReclaimsInTimeWhatAnOperatorHasRevoked) {
  kill_in_a_short_hold();
  world.revoke(kHolder, holder().table.identity().life);
  ASSERT_TRUE(world.run_until([&] { return !revoked.empty(); }));
  detail::ring_roster_bell(waiter().process->platform(), world.memory());
  EXPECT_TRUE(world.run_until([&] { return is_reclaimed(); }, kReclaim));
}

// Its watchers last heard from that stripe seconds before.
TEST_F(QuietCrowd, TheOutageOfItsStripeCostsAHolderNothing) {
  const std::uint32_t stripe = world.layout().stripe_of(kDomainIndex);
  ASSERT_NE(stripe, 0U);
  held = holder().domain.lock().value();
  world.run_for(9s);
  world.servers().server(stripe).pause_for(6s);
  world.run_for(7s);
  EXPECT_THAT(revoked, testing::IsEmpty());
  EXPECT_TRUE(held->unlock());
}

TEST_F(QuietCrowd, AHolderThatAloneHasLostItsStripeIsRevoked) {
  held = holder().domain.lock().value();
  const auto& server = world.servers().server(world.layout().stripe_of(kDomainIndex));
  world.servers().wires().cut(holder().process->number(), server.machine(), 20s);
  EXPECT_TRUE(world.run_until([&] { return is_reclaimed(); }, 8s));
  EXPECT_THAT(revoked, testing::ElementsAre(kHolder));
}

class QuietCrowdWithLongLeases : public QuietCrowd {
 protected:
  QuietCrowdWithLongLeases() : QuietCrowd(4s) {}
};

TEST_F(QuietCrowdWithLongLeases, AWaiterWakesToRevoke) {
  kill_in_a_short_hold();
  const detail::Time killed = world.now();
  EXPECT_TRUE(waiter().domain.lock(20s).value().dirty());
  EXPECT_GT(world.now() - killed, 4s);
  EXPECT_LT(world.now() - killed, 4s + 2 * kReclaim);
}

// Each short hold may have ended with no beat, so only two sights of the same one show a lease that has run
// out.
TEST(QuietPeer, IsAccusedOnlyByTwoSightsOfOneHold) {
  const detail::Beat beat{.life = 16, .lease = 500ms, .interval = detail::kQuietInterval};
  detail::Silence silence(beat.life, beat.lease);
  detail::Time now{};
  for (std::uint64_t request = 0; request < 20; ++request) {
    silence.observe(beat, now += 100ms, detail::Time::min());
    silence.observe_holds({{kDomainIndex, request}});
  }
  EXPECT_FALSE(silence.dead());
  silence.observe_holds({{kDomainIndex, 0}});
  EXPECT_TRUE(silence.dead());
}

}  // namespace
}  // namespace fablock::test
