// Known issues in which a call ends late. Each is an expected failure.
#include "follow/following.hpp"
#include "platform/interruption.hpp"
#include "tests/leader/two_stripes.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Time;

TEST_F(TwoStripes, LargeAppendOutwaitsSilentServer) {
  const Column column(far);
  column.append(bytes("first")).value();
  world.servers().wires().set_byte_time(8ns);  // The row takes 25 ms.
  const Time deadline = world.now() + 200ms;
  auto append = process.async([&] { return column.append(std::vector(3 << 20, std::byte{1}), deadline); });
  world.run_for(10ms);
  server(1).pause_for(15s);
  ASSERT_FALSE(append.get(60s));
  EXPECT_LE(world.now() - deadline, 2500ms);
}

// A truncation has overtaken the follower, which therefore needs the catalogue on stripe 0.
TEST_F(TwoStripes, LaggingFollowerOutwaitsSilentStripe) {
  const Column column(far);
  const std::vector row(1 << 20, std::byte{1});
  sim::Process& reader = world.start_process();
  Position last = 0;
  for (int count = 0; count < 40; ++count) last = column.append(row).position;
  const Follower follower = detail::Following::open(reader.platform(), reader.pool(),
                                                    std::vector<Cursor>{{"far"}}, Deadline::never());
  ASSERT_LT(follower.read(10s).value().at(0).next, last);
  world.run_for(1500ms);
  truncate_all(std::array{column}, std::array{last}).value();
  server(0).pause_for(15s);
  detail::Duration latest{};
  for (int call = 0; call < 5; ++call) {
    const Time deadline = world.now() + 100ms;
    ASSERT_TRUE(follower.read(deadline));
    latest = std::max(latest, world.now() - deadline);
  }
  EXPECT_LE(latest, 3s);
}

// Python's waits that run the signal handlers in place look for signals in this way.
TEST_F(TwoStripes, CtrlCJustAfterALookActsLate) {
  const Guard in_the_way = rival_locks(near).value();
  std::optional<Time> signalled;
  const detail::Interruption interruption([&] {
    if (signalled) return true;
    signalled = world.now();
    return false;
  });
  ASSERT_TRUE(near.lock(10s).is(Errc::timeout));
  EXPECT_LE(world.now() - signalled.value(), 50ms);
}

}  // namespace
}  // namespace fablock::test
