// A leader dies that has sent guarded rows to a steward, and only the survivors' sweeps free its domain.
#include "tests/steward/eager_sender.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

enum class Steward { kIsTheLeader, kDiesToo, kIsPaused };

// All share a host, so they hear of a death at once. The time counts from the last revocation.
Duration time_the_sweep(std::uint64_t seed, Steward steward) {
  constexpr std::uint32_t kStripes = 3, kPeers = 6;
  sim::World world({.seed = seed, .servers = {{.round_trip = 2ms}}});
  world.format({.peers = kPeers, .domains = 8, .size = 128 << 20, .dead_after = 2s, .stripes = kStripes});
  std::deque<Peer> peers;
  while (peers.size() < kPeers) peers.push_back(join_as_sender(world.start_process(/*host=*/0)));
  const Peer &leader = peers[0], &second = peers[1 + seed % (kPeers - 1)];
  const Domain leadership = leader.table.domain("leader", kPage).value();
  const Guard guard = leadership.lock().value();
  for (const Peer* sender : {steward == Steward::kIsTheLeader ? &leader : &second, &leader}) {
    for (std::uint32_t row = 0; row < 2 * kStripes; ++row)
      sender->column(std::to_string(row % kStripes)).submit(bytes("row"))->wait()->value();
  }
  const detail::DomainIndex index = detail::Access::open(leadership)->entry().index;
  const auto epoch = [&] {
    return detail::read_record(world.memory(), world.layout(), index).holder_epoch();
  };
  const detail::Epoch held = epoch();
  Time revoked_at = detail::kNever;
  world.on_revoked([&](detail::Seat seat, const detail::Revocation&) {
    if (seat < kPeers) revoked_at = world.now();
  });

  leader.process.kill();
  if (steward == Steward::kIsTheLeader) world.run_for(seed % 4 * 6ms);
  steward == Steward::kIsPaused ? second.process.pause() : second.process.kill();
  for (const Time limit = world.now() + 5s; epoch() == held && world.now() < limit;) world.run_for(1ms);
  EXPECT_NE(epoch(), held);
  const Duration took = world.now() - revoked_at;
  world.shut_down();
  return took;
}

void expect_sweeps_within(Duration limit, Steward steward, std::uint64_t seeds) {
  for (std::uint64_t seed = 0; seed < (kSanitized ? 1 : seeds); ++seed)
    EXPECT_LT(time_the_sweep(seed, steward), limit) << "seed " << seed;
}

TEST(DeadSteward, ReclaimLateBehindSecondDeath) { expect_sweeps_within(250ms, Steward::kIsTheLeader, 15); }

TEST(DeadSteward, SweepersKeepEachOtherFromRevokingSilentSteward) {
  expect_sweeps_within(250ms, Steward::kIsPaused, 15);
}

TEST(DeadSteward, NobodyWaitsForTheFarewellOfAProcessThatHasLostItsSeats) {
  for (const Steward steward : {Steward::kIsTheLeader, Steward::kDiesToo})
    expect_sweeps_within(125ms, steward, 3);
}

}  // namespace
}  // namespace fablock::test
