// What an opening does when a call begins just as an earlier row leaves the queue.
#include "submit/open_source.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <thread>
#include <utility>

#include "platform/fail.hpp"

namespace fablock::test {
namespace {

using detail::OpenSource;
using detail::SourceStep;

// The simulator has no step between two loads of private memory, so two threads race. One that has lost
// its core holds the other up only for a few looks.
TEST(OpenSourceRace, SourceSkipsRowThatTimedOut) {
  constexpr std::size_t kOpenings = 50'000, kMostLooks = 1000;
  std::deque<OpenSource> sources;
  std::vector<SourceStep> steps(kOpenings, {.offset = 1});
  for (SourceStep& step : steps) {
    OpenSource& source = sources.emplace_back("feed", "events", 1, 0);
    source.expect(step.offset);
    source.enter(step);
  }
  std::atomic<std::size_t> reached = 0, seen = 0;
  std::thread caller([&] {
    for (std::size_t last = 0; last < kOpenings;) {
      if (const std::size_t now = reached; std::exchange(last, now) == now) continue;
      seen = last;
      sources[last - 1].expect(2);
    }
  });
  const Receipt timed_out{.error = Error(Errc::timeout, "its caller has left")};
  for (std::size_t next = 0; next < kOpenings; ++next) {
    reached = next + 1;
    for (std::size_t look = 0; look < next % kMostLooks && seen != next + 1;) ++look;
    sources[next].end(steps[next], timed_out, /*caller_waited=*/true);
  }
  caller.join();

  const auto takes_the_next = [](OpenSource& source) {
    SourceStep step{.offset = 2};
    return !detail::attempt([&] { source.enter(step); }).is(Errc::source_closed);
  };
  EXPECT_EQ(std::ranges::count_if(sources, takes_the_next), 0);
}

}  // namespace
}  // namespace fablock::test
