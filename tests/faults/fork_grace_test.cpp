// A real fork(), which stalls every thread of a large process.
#include "fabric/locate.hpp"
#include "membership/silence.hpp"
#include "region/header.hpp"
#include "tests/faults/cluster.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

TEST(Fork, IsAnnouncedInABeatWhichIsWithdrawnAfterwards) {
  const TemporaryRegion region;
  const Table table = region.open();
  const auto pool = detail::open_pool(region.path(), {});
  const auto observer = pool->observe();
  const detail::Layout layout = detail::read_layout(*observer, pool->spec());
  const auto grace = [&] {
    return read_beats(*observer, layout, std::array{table.identity().seat}).front().grace;
  };
  EXPECT_EQ(grace(), 0ms);

  std::atomic<bool> seen = false;
  const std::jthread watcher([&] { seen = eventually([&] { return grace() > 1s; }); });
  EXPECT_TRUE(eventually([&] { return Child([] { return 0; }).wait() == 0 && seen; }));
  EXPECT_TRUE(eventually([&] { return grace() == 0ms; }));
}

TEST(Fork, KeepsAWatcherWaitingForTheGraceThatWasAskedFor) {
  detail::Silence silence(detail::kLifeStep, 50ms);
  detail::Time now{};
  const auto hear_nothing_for = [&](Duration length) {
    for (const detail::Time end = now + length; now < end; now += 5ms)
      silence.observe({detail::kLifeStep, 1, 50ms, 1s}, now, detail::Time::min());
  };
  hear_nothing_for(990ms);
  EXPECT_FALSE(silence.dead());
  hear_nothing_for(20ms);
  EXPECT_TRUE(silence.dead());
}

}  // namespace
}  // namespace fablock::test
