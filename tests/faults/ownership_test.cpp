// The owner is the life and the guard that were granted the domain, and nobody who merely resembles them.
#include "lock/signs.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

constexpr std::array kOneByte{std::byte{1}};

TEST(Ownership, IsNotReportedToAWaiterThatWasRevokedBeforeTheRelease) {
  for (const Duration delay : {0us, 100us}) {
    Cluster cluster;
    const Peer &ann = cluster.join(), &bob = cluster.join();
    Guard held = ann.lock();
    Asking asking = cluster.queue(bob);
    bob.process.pause();
    cluster.revoke(bob);
    cluster.world.run_for(delay);
    held.unlock().value();
    bob.process.resume();
    EXPECT_THAT(asking.get(), FailsWith(Errc::revoked));
    EXPECT_TRUE(ann.domain.lock(1ms));
  }
}

TEST(Ownership, OfAnEarlierLifeCanNeitherWriteNorReleaseAfterARejoin) {
  Cluster cluster({.seats = 2});
  const Peer &ann = cluster.join(), &bob = cluster.join();
  Guard old = ann.lock();
  cluster.revoke(ann);
  EXPECT_THAT(old.check(), FailsWith(Errc::revoked));
  Guard fresh = ann.lock();
  EXPECT_EQ(ann.table.identity().life, 2 * detail::kLifeStep);
  EXPECT_TRUE(fresh.dirty());

  EXPECT_THAT(old.write(0, kOneByte), FailsWith(Errc::revoked));
  EXPECT_THAT(old.unlock(), FailsWith(Errc::revoked));
  EXPECT_THAT(bob.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_TRUE(fresh.write(0, kOneByte));
}

TEST(Ownership, ExcludesAPeersOwnThreadsWhichTakeTurnsInOrder) {
  Cluster cluster;
  const Peer& ann = cluster.join();
  Guard held = ann.lock();
  std::vector<sim::Task<std::uint64_t>> threads;
  for (int thread = 0; thread < 5; ++thread) {
    threads.push_back(ann.process.async([&] { return ann.lock().epoch(); }));
    cluster.world.run_for(100us);
    EXPECT_FALSE(threads.back().done());
  }
  std::uint64_t epoch = held.epoch();
  held.unlock().value();
  for (auto& thread : threads) EXPECT_EQ(thread.get(), ++epoch);
}

TEST(Ownership, KeepsAPeersOwnSweeperOutOfItsSlot) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &bob = cluster.join();
  const Guard dead = bob.lock();
  // While this thread stalls in its wait, the sweeper finds the domain abandoned but must leave it alone.
  ann.process.at_mark("lock.announced", [&] {
    cluster.crash(bob);
    cluster.world.run_for(100ms);
    EXPECT_EQ(cluster.marks("repair.began"), 0U);
  });
  EXPECT_TRUE(ann.lock().dirty());
  cluster.await_mark("sweep.finished");
}

TEST(Ownership, MovesBetweenThreadsWithItsGuard) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &bob = cluster.join();
  Guard held = ann.ask().get().value();
  ann.process.async([&] { held.write(0, kOneByte).value(); }).get();
  ann.process.async([guard = std::move(held)]() mutable { guard.unlock().value(); }).get();

  std::array<std::byte, 1> found{};
  bob.domain.try_lock()->read(0, found).value();
  EXPECT_EQ(found, kOneByte);
}

TEST(Ownership, IsUntouchedByASecondUnlock) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &bob = cluster.join();
  Guard first = ann.lock();
  first.unlock().value();
  const Guard second = ann.lock();
  const Record before = cluster.record();
  EXPECT_THAT(first.unlock(), FailsWith(Errc::not_held));
  EXPECT_EQ(cluster.record(), before);
  EXPECT_THAT(bob.domain.try_lock(), FailsWith(Errc::busy));
}

// The grant names the withdrawn request, and a repairer may be about to pass it on (I3).
TEST(Ownership, DoesNotComeFromAGrantToTheSamePeersEarlierCall) {
  Cluster cluster;
  const Peer &ann = cluster.join(), &bob = cluster.join();
  Guard held = ann.lock();
  Asking brief = cluster.queue(bob, 50us);
  ann.process.before_write(cluster.lines().record(),
                           [&] { EXPECT_THAT(brief.get(), FailsWith(Errc::timeout)); });
  held.unlock().value();
  const Record untaken = cluster.record();
  ASSERT_TRUE(untaken.owned);

  const Guard later = bob.lock();
  EXPECT_GT(later.epoch(), untaken.epoch);
  EXPECT_FALSE(later.dirty());
}

TEST(Ownership, DoesNotComeFromAGrantToTheSameSeatsEarlierLife) {
  Cluster cluster({.seats = 2});
  const Peer &ann = cluster.join(), &bob = cluster.join();
  cluster.stall_sweeper(ann);
  Guard held = ann.lock();
  const Asking doomed = cluster.queue(bob);
  const Peer* successor = nullptr;
  ann.process.before_write(cluster.lines().record(), [&] {
    cluster.crash(bob);
    successor = &cluster.join();
    cluster.await_mark("sweep.finished");
  });
  held.unlock().value();
  const Record untaken = cluster.record();
  ASSERT_TRUE(untaken.owned);
  EXPECT_GT(successor->lock().epoch(), untaken.epoch);
}

// One ringer's seat beside another's higher request number would name a call that has not been made yet.
TEST(Ownership, IsOfferedByATornBellOnlyToARequestThatRang) {
  const detail::Line one = detail::Bell(7, {1, 2}).line(), other = detail::Bell(7, {2, 9}).line();
  ASSERT_TRUE(detail::Bell(one).ringer() && detail::Bell(other).ringer());
  for (unsigned words = 0; words < 256; ++words) {
    detail::Line torn;
    for (std::size_t i = 0; i < torn.size(); ++i) torn[i] = (words >> i & 1) != 0 ? one[i] : other[i];
    const auto ringer = detail::Bell(torn).ringer();
    EXPECT_TRUE(!ringer || ringer->request == (ringer->seat == 1 ? 2 : 9));
  }
}

// A write of a cell must start from what the line holds, torn or not.
TEST(Ownership, ShowsInASlotThatTheSeatsEarlierLivesLeftTorn) {
  Cluster cluster({.seats = 2});
  const Peer& witness = cluster.join();
  for (int life = 0; life < 8; ++life) {
    const Peer& peer = cluster.join();
    const Address slot = cluster.lines().slot(peer.seat());
    Guard held = peer.lock();
    EXPECT_THAT(witness.domain.lock(100us), FailsWith(Errc::timeout));
    held.unlock().value();
    peer.process.before_write(slot, [&] { peer.process.at_step(0, [&] { peer.process.kill(Fate::torn); }); });
    EXPECT_FALSE(peer.domain.lock(1ms));
    cluster.revoke(peer);
  }
}

}  // namespace
}  // namespace fablock::test
