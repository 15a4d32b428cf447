#include "server/mirror/placement.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>
#include <set>

namespace fablock::detail::server::mirror {
namespace {

using testing::Each;
constexpr MachineUse kOpen = MachineUse::open, kLeaving = MachineUse::leaving, kSilent = MachineUse::silent;

// The stripes go round the first few machines, and the others are empty.
struct Cluster {
  Cluster(std::size_t stripe_count, std::size_t used, std::size_t all) : machines(all, kOpen) {
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      const std::size_t first = stripe / kMirrors * kMirrors;
      stripes.push_back(
          {{{first % used, (first + 1) % used, (first + 2) % used}, Number(stripe % kMirrors)}});
    }
  }

  // As for 65,536 columns at Zipf 0.99.
  void load_unevenly(std::uint64_t seed) {
    std::mt19937_64 chance(seed);
    for (int rank = 1; rank <= 65536; ++rank) {
      StripeState& stripe = stripes[chance() % stripes.size()];
      stripe.bytes_a_second += static_cast<std::uint64_t>(2e7 / std::pow(rank, 0.99));
      stripe.stored_bytes = 600 * stripe.bytes_a_second;
    }
  }

  // Gives the number of moves.
  std::size_t rebalance() {
    const std::vector<Placement> plan = plan_placement(stripes, machines);
    std::size_t moves = 0;
    for (std::size_t stripe = 0; stripe < stripes.size(); ++stripe) {
      const auto &before = stripes[stripe].placement.machines, &after = plan[stripe].machines;
      EXPECT_EQ(std::set(after.begin(), after.end()).size(), kMirrors);
      for (Number mirror = 0; mirror < kMirrors; ++mirror) {
        if (before[mirror] == after[mirror]) continue;
        ++moves;
        EXPECT_EQ(machines[after[mirror]], kOpen);
        EXPECT_EQ(std::ranges::count(before, after[mirror]), 0) << "its machine has the stripe already";
      }
      const Number led_by = stripes[stripe].placement.leader;
      // A leader that is replaced hands over, and the new mirror may then be given the lead.
      const Number leader = plan[stripe].leader;
      const bool twice = before[led_by] != after[led_by] && before[leader] != after[leader];
      hand_overs += twice ? 2 : before[led_by] != after[leader] ? 1 : 0;
      stripes[stripe].placement = plan[stripe];
    }
    return moves;
  }

  std::vector<double> totals(bool of_leads, bool weighs = false) const {
    std::vector<double> totals(machines.size());
    for (const StripeState& stripe : stripes) {
      for (Number mirror = 0; mirror < kMirrors; ++mirror) {
        if (!of_leads || mirror == stripe.placement.leader)
          totals[stripe.placement.machines[mirror]] +=
              weighs ? static_cast<double>(stripe.bytes_a_second) : 1;
      }
    }
    return totals;
  }
  std::vector<double> mirrors() const { return totals(false); }
  std::vector<double> leads() const { return totals(true); }
  double busiest_over_average(bool of_leads) const {
    const std::vector<double> loads = totals(of_leads, true);
    return std::ranges::max(loads) * static_cast<double>(loads.size()) /
           std::reduce(loads.begin(), loads.end());
  }

  std::vector<StripeState> stripes;
  std::vector<MachineUse> machines;
  std::size_t hand_overs = 0;
};

TEST(Placement, SixMachinesBecomeTwelveWithTheFewestMoves) {
  Cluster cluster(24, 6, 12);
  EXPECT_EQ(cluster.rebalance(), 36);
  EXPECT_EQ(cluster.hand_overs, 12);
  EXPECT_THAT(cluster.mirrors(), Each(6));
  EXPECT_THAT(cluster.leads(), Each(2));
  for (std::size_t machine = 0; machine < 12; ++machine) {
    std::set<std::size_t> fellows;
    for (const StripeState& stripe : cluster.stripes) {
      const auto& machines = stripe.placement.machines;
      if (std::ranges::count(machines, machine) != 0) fellows.insert(machines.begin(), machines.end());
    }
    EXPECT_GE(fellows.size(), 6) << "a dead machine's mirrors would be copied from few others";
  }
}

TEST(Placement, AnEvenClusterStaysAsItIs) {
  Cluster cluster(24, 6, 6);
  const std::vector<Placement> plan = plan_placement(cluster.stripes, cluster.machines);
  EXPECT_TRUE(std::ranges::equal(plan, cluster.stripes, {}, {}, &StripeState::placement));
}

TEST(Placement, LeadsAloneAreEvenedWithNoMove) {
  Cluster cluster(24, 3, 3);
  for (StripeState& stripe : cluster.stripes) stripe.placement.leader = 1;
  EXPECT_EQ(cluster.rebalance(), 0);
  EXPECT_THAT(cluster.leads(), Each(8));
}

TEST(Placement, AMachineThatLeavesGivesItsMirrorsToAsManyOthers) {
  Cluster cluster(24, 12, 12);
  cluster.machines[4] = kLeaving;
  EXPECT_EQ(cluster.rebalance(), 6);
  EXPECT_EQ(cluster.mirrors()[4], 0);
  EXPECT_EQ(std::ranges::count(cluster.mirrors(), 7), 6);
  EXPECT_EQ(std::ranges::count(cluster.leads(), 2), 9);
}

TEST(Placement, ASilentMachineKeepsItsMirrorsAndLeadsNothing) {
  Cluster cluster(12, 6, 8);
  cluster.machines[0] = kSilent;
  const std::vector<StripeState> before = cluster.stripes;
  EXPECT_GT(cluster.rebalance(), 0);
  EXPECT_EQ(cluster.leads()[0], 0);
  for (const std::size_t stripe : {0, 1, 2, 6, 7, 8})
    EXPECT_EQ(cluster.stripes[stripe].placement.machines, before[stripe].placement.machines);
}

TEST(Placement, AMirrorThatIsBeingFilledStays) {
  Cluster cluster(6, 3, 9);
  for (StripeState& stripe : cluster.stripes) stripe.arriving = 1;
  cluster.rebalance();
  EXPECT_EQ(cluster.mirrors()[1], 6);
}

TEST(Placement, ThreeMachinesCannotSpareOne) {
  Cluster cluster(3, 3, 3);
  cluster.machines[2] = kLeaving;
  EXPECT_THAT([&] { cluster.rebalance(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("no machine")));
}

TEST(Placement, UnevenLoadIsSpreadAndNoiseThenMovesNothing) {
  std::vector<double> disks, leads;
  for (std::uint64_t seed = 0; seed < 21; ++seed) {
    Cluster cluster(24, 6, 12);
    cluster.load_unevenly(seed);
    EXPECT_LE(cluster.rebalance(), 36 * 11 / 10) << seed;
    EXPECT_THAT(cluster.leads(), Each(2)) << seed;
    disks.push_back(cluster.busiest_over_average(false));
    leads.push_back(cluster.busiest_over_average(true));
    for (std::size_t stripe = 0; stripe < 24; stripe += 2) cluster.stripes[stripe].bytes_a_second *= 1.03;
    EXPECT_LE(cluster.rebalance(), 1) << seed;
  }
  std::ranges::sort(disks);
  std::ranges::sort(leads);
  EXPECT_LT(disks.back(), 1.2);
  // The hottest stripe alone is 1.39 times a machine's share, and has a light one beside it.
  EXPECT_LT(leads[10], 1.8);
}

TEST(Placement, AnyClusterEndsEvenAndASecondPlanChangesNothing) {
  std::mt19937_64 chance(1);
  for (int trial = 0; trial < 300; ++trial) {
    const std::size_t used = 3 + chance() % 10;
    Cluster cluster(1 + chance() % 64, used, used + 1 + chance() % 20);
    const std::size_t gone = chance() % used;
    cluster.machines[gone] = kLeaving;
    cluster.rebalance();
    for (std::vector<double> counts : {cluster.mirrors(), cluster.leads()}) {
      EXPECT_EQ(counts[gone], 0) << trial;
      counts.erase(counts.begin() + static_cast<std::ptrdiff_t>(gone));
      EXPECT_LE(std::ranges::max(counts) - std::ranges::min(counts), 1) << trial;
    }
    const std::vector<Placement> second = plan_placement(cluster.stripes, cluster.machines);
    EXPECT_TRUE(std::ranges::equal(second, cluster.stripes, {}, {}, &StripeState::placement)) << trial;
  }
}

}  // namespace
}  // namespace fablock::detail::server::mirror
