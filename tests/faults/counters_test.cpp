// Every counter, started just under a limit. Order holds, or the call is refused.
#include "lock/signs.hpp"
#include "membership/join.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

using detail::low_bits;

template <class T, class Change>
void rewrite_cell(Cluster& cluster, Address line, Change change) {
  detail::Cell cell(line, cluster.world.layout().salt());
  auto value = detail::unpack<T>(cell.read(cluster.world.memory()));
  change(value);
  cell.post(cluster.world.memory(), detail::pack(value));
}

// The first peer only makes the domain, so that later ones open it with the counters set.
std::vector<Peer*> start_at(Cluster& cluster, detail::Epoch epoch, detail::Request request) {
  cluster.join();
  rewrite_cell<Record>(cluster, cluster.lines().record(), [&](Record& record) { record.epoch = epoch; });
  detail::write_word(cluster.world.memory(), cluster.lines().door(),
                     detail::Sign::open_door(cluster.record()).word());
  for (Seat seat = 0; seat < cluster.world.layout().seats(); ++seat) {
    rewrite_cell<detail::Slot>(cluster, cluster.lines().slot(seat),
                               [&](detail::Slot& slot) { slot.request = request; });
  }
  return cluster.join_many(3);
}

// All contend until each is refused. The checker sees to order and exclusion meanwhile.
void expect_refusal_in_the_end(Cluster& cluster, const std::vector<Peer*>& peers) {
  std::vector<sim::Task<Result<Guard>>> tasks;
  tasks.reserve(peers.size());
  for (const Peer* peer : peers) {
    tasks.push_back(peer->process.async([peer] {
      for (;;) {
        if (Result<Guard> guard = peer->domain.lock(1s); !guard) return guard;
      }
    }));
  }
  for (auto& task : tasks) EXPECT_THAT(task.get(), FailsWith(Errc::exhausted));
  EXPECT_GT(cluster.checker.grants(), 100U);
  EXPECT_TRUE(peers[0]->table.domain("another")->lock(1s));
}

TEST(Counters, OfEpochsAndRequestsPassThirtyTwoBitsInOrder) {
  Cluster cluster;
  std::vector<sim::Task<int>> tasks;
  for (const Peer* peer : start_at(cluster, low_bits(32) - 50, low_bits(32) - 20)) {
    tasks.push_back(peer->take_turns(100));
  }
  for (auto& task : tasks) EXPECT_EQ(task.get(), 100);
  EXPECT_GT(cluster.record().epoch, low_bits(32));
}

TEST(Counters, OfEpochsAreRefusedBeforeTheyWrap) {
  Cluster cluster;
  const detail::Epoch first = low_bits(detail::kEpochBits) - 5000;
  expect_refusal_in_the_end(cluster, start_at(cluster, first, 0));
  EXPECT_GT(cluster.record().epoch, first);
}

TEST(Counters, OfRequestsAreRefusedBeforeTheyWrap) {
  Cluster cluster;
  expect_refusal_in_the_end(cluster, start_at(cluster, 0, detail::kSharedBit - 100));
}

TEST(Counters, OfLivesRetireASeatBeforeTheyWrap) {
  Cluster cluster({.seats = 1, .dead_after = 2ms});
  constexpr detail::Life kLast = detail::Life{0} - detail::kLifeStep;
  cluster.world.revoke(0, kLast - 2 * detail::kLifeStep);
  cluster.world.run_for(1ms);
  for (const detail::Life life : {kLast - detail::kLifeStep, kLast}) {
    const Peer& peer = cluster.join();
    EXPECT_EQ(peer.table.identity().life, life);
    const Guard guard = peer.lock();
    EXPECT_EQ(guard.dirty(), life == kLast);
    cluster.crash(peer);
  }
  EXPECT_THAT(cluster.world.start_process().open(), FailsWith(Errc::no_seat));
}

}  // namespace
}  // namespace fablock::test
