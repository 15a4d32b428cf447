// A lock that has stalled must not collect every peer, and the hint that sees to that must do no harm.
#include "lock/jam.hpp"

#include "table/open_domain.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

// Among nine peers, Bob has had to wait for the domain, and also uses another.
class AJam : public testing::Test, public Trio {
 protected:
  AJam() : Trio({.seats = 9, .dead_after = 1s, .world = kSteady}) {
    join_many(6);
    world.run_for(1s);  // By then all know of each other.
    hand_to(bob, ann);
  }

  // Bob locks the domain a few times, with that long in between.
  void use(Duration gap = {}, Duration timeout = 1s) {
    for (int turn = 0; turn < 4; ++turn, world.run_for(gap)) bob.domain.lock(timeout).value();
  }
  // Eve waits behind Ann until the queue has stood still.
  void stall() {
    held.emplace(ann.process.async([&] { return ann.lock(); }).get());
    waiting.emplace(queue(eve));
    world.run_for(300us);
    ASSERT_GE(marks("lock.posted_jam"), 1) << kSceneNotSet;
  }
  Duration time_of_an_unlock(Duration timeout = 1s) {
    Guard guard = other.lock(timeout).value();
    const detail::Time began = world.now();
    guard.unlock().value();
    return world.now() - began;
  }

  static constexpr Duration kPrompt = 20us;
  const Domain other = bob.table.domain("other").value();
  std::optional<Guard> held;
  std::optional<Asking> waiting;
};

TEST_F(AJam, KeepsAUserOfItsDomainAwayUntilTheQueueHasEmptied) {
  use();
  stall();
  auto release = ann.process.async([&] {
    ann.process.sleep_for(5ms);
    held.reset();
    waiting->get().value();
  });
  const Duration took = time_of_an_unlock();
  EXPECT_GT(took, 4900us);
  EXPECT_LT(took, 5200us);
  release.get();
}

// Each of Bob's calls takes 2 ms. Behind many grants that is a convoy, and behind one it is a long hold.
TEST_F(AJam, KeepsAMemberOfAConvoyAwayButNotOneThatWaitsForLongHolds) {
  detail::Member& life = *detail::Access::holding(other.lock().value())->tenure().member;
  stall();
  const auto stay_after_two_calls_behind = [&](detail::Epoch grants) {
    detail::Time ended;
    for (int call = 0; call < 2; ++call) {
      world.run_for(2ms);
      ended = world.now();
      keep_clear_of_jam(life, {kDomainIndex, ended, grants});
    }
    return world.now() - ended;
  };
  EXPECT_LT(stay_after_two_calls_behind(1), kPrompt);
  EXPECT_GT(stay_after_two_calls_behind(40), 19ms);
}

TEST_F(AJam, ThatNeverEndsCostsAThreadOneStay) {
  use();
  stall();
  const Duration took = time_of_an_unlock();
  EXPECT_GT(took, 19ms) << kSceneNotSet;
  EXPECT_LT(took, 21ms);
  EXPECT_LT(time_of_an_unlock(), kPrompt);
}

TEST_F(AJam, ThatLongHoldsKeepUpCostsAThreadOneStay) {
  use();
  bool ended = false;
  std::vector<sim::Task<void>> holders;
  for (const Peer* peer : {&ann, &eve}) {
    holders.push_back(peer->process.async([&, peer] {
      while (!ended) {
        const Guard guard = peer->lock();
        peer->process.sleep_for(500us);
      }
    }));
  }
  world.run_for(300us);
  Duration took{};
  for (int turn = 0; turn < 10; ++turn) took += time_of_an_unlock();
  EXPECT_GT(took, 19ms) << kSceneNotSet;
  EXPECT_LT(took, 21ms);
  ended = true;
  for (sim::Task<void>& holder : holders) holder.get();
}

TEST_F(AJam, DoesNotDelayAThreadThatLocksItsDomainSeldom) {
  use(2ms);
  stall();
  time_of_an_unlock();
  EXPECT_LT(time_of_an_unlock(), kPrompt);
}

TEST_F(AJam, DoesNotDelayACallerThatOnlyTries) {
  use({}, 0s);
  stall();
  EXPECT_LT(time_of_an_unlock(0s), kPrompt);
}

TEST_F(AJam, DoesNotDelayAThreadThatHoldsAnotherLock) {
  const Domain third = bob.table.domain("third").value();
  use();
  const Guard outer = third.lock().value();
  stall();
  EXPECT_LT(time_of_an_unlock(), kPrompt);
}

TEST_F(AJam, ThatIsOnlyAGarbledWordDelaysNobody) {
  use();
  for (const std::uint64_t word : {~0ULL, 1ULL, 1ULL << 40 | 1ULL << 39, 7ULL << 40}) {
    detail::write_word(world.memory(), detail::kJamLine, word);
    EXPECT_LT(time_of_an_unlock(), kPrompt) << word;
  }
}

TEST_F(AJam, IsNeverLookedForByAPeerWithNoRival) {
  const Meter meter(*this, eve);
  for (int turn = 0; turn < 8; ++turn) eve.lock();
  EXPECT_EQ(meter.reads(detail::kJamLine), 0);
}

}  // namespace
}  // namespace fablock::test
