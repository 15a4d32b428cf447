// A peer that is cut off from one stripe, while its beats go on, in the simulator.
#include <poll.h>

#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

class LostStripe : public TwoStripes {
 protected:
  static constexpr Duration kLease = 20s;

  void cut_off_for(Duration length) {
    world.servers().wires().cut(process.number(), server(1).machine(), length);
  }
  static bool warned(Guard& guard) {
    pollfd loss{guard.loss_descriptor().value(), POLLIN, 0};
    return poll(&loss, 1, 0) == 1;
  }
};

TEST_F(LostStripe, LossNoticeMissesStripe) {
  Guard leading = far.lock().value();
  ASSERT_FALSE(warned(leading));
  cut_off_for(100s);
  world.run_for(kLease - 100ms);
  EXPECT_FALSE(warned(leading));
  EXPECT_TRUE(world.run_until([&] { return warned(leading); }, 1s));
  EXPECT_TRUE(keeps_its_life());
  const Result<Guard> next = rival_locks(far);
  EXPECT_TRUE(next && next->dirty());
}

TEST_F(LostStripe, CostsAWaiterItsPlace) {
  Guard held = rival_locks(far).value();
  const auto waiting = process.async([&] { return far.lock(100s); });
  world.run_for(100ms);
  cut_off_for(100s);
  held.unlock().value();
  world.run_for(kLease);
  EXPECT_TRUE(rival_locks(far));
}

TEST_F(LostStripe, CostsNothingIfThePeerHasNothingThere) {
  far.lock()->unlock().value();
  Guard leading = near.lock().value();
  ASSERT_FALSE(warned(leading));
  cut_off_for(100s);
  world.run_for(2 * kLease);
  EXPECT_FALSE(warned(leading));
  EXPECT_TRUE(keeps_its_life());
}

TEST_F(LostStripe, CostsNoLockIfEverybodyHasLostIt) {
  Guard leading = far.lock().value();
  ASSERT_FALSE(warned(leading));
  for (const bool paused : {true, false}) {
    paused ? server(1).pause_for(kLease + 5s) : server(1).cut_off_for(kLease + 5s);
    world.run_for(kLease + 4s);
    EXPECT_TRUE(warned(leading));
    world.run_for(10s);
    EXPECT_FALSE(warned(leading));
    EXPECT_TRUE(leading.check());
  }
}

TEST_F(TwoStripes, HandOverNeedsStripeZero) {
  const Domain rivals = rival.find("far").value();
  rivals.lock()->unlock().value();
  Guard held = far.lock().value();
  server(0).pause_for(10s);
  auto waiting = process.async([&] { return rivals.lock(2s); });
  world.run_for(500ms);
  const detail::Time began = world.now();
  EXPECT_TRUE(held.unlock());
  EXPECT_TRUE(waiting.get(5s));
  EXPECT_LT(world.now() - began, 500ms);
}

}  // namespace
}  // namespace fablock::test
