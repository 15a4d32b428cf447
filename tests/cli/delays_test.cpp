// The histograms and the waits for locks that `top` and `serve --metrics` show.
#include <gmock/gmock.h>

#include "steward/lock_waits.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

TEST(TimeBuckets, GiveTheBoundOfTheSlowestHundredthSinceAnEarlierLook) {
  TimeBuckets buckets;
  EXPECT_EQ(buckets.p99(), 0s);
  for (int i = 0; i < 99; ++i) buckets.add(1ms);
  const TimeBuckets earlier = buckets;
  buckets.add(30ms);
  EXPECT_EQ(buckets.p99(), 1ms);
  EXPECT_EQ(buckets.since(earlier).p99(), 50ms);
  EXPECT_EQ(buckets.since(earlier).microseconds, 30'000U);
  buckets.add(1min);
  EXPECT_EQ(buckets.p99(), 50ms);
  buckets.add(1min);
  EXPECT_EQ(buckets.p99(), Duration::max());
}

TEST(TimeBuckets, StartAgainTogetherWhenOneIsFull) {
  TimeBuckets buckets{{UINT32_MAX, 5}, 1000};
  const TimeBuckets earlier = buckets;
  buckets.add(1us);
  EXPECT_EQ(buckets.count(), 1U);
  EXPECT_EQ(buckets.since(earlier).count(), 1U);
}

TEST(LockWaits, LastFromTheFirstRunUntilTheColumnIsBackOrNoLongerWanted) {
  const Time start(1h);
  LockWaits waits;
  for (const Duration after : {0ms, 30ms})
    waits.note_kept_out(1, start + after), waits.note_kept_out(2, start + after);
  StewardDelays delays;
  waits.describe(start + 40ms, delays);
  EXPECT_EQ(delays.slowest[0].wait(), 30ms);
  EXPECT_EQ(delays.locked_out.count(), 0U);

  waits.review(start + 80ms, [](DomainIndex index) { return index == 2; });
  waits.review(start + 1s, [](DomainIndex) { return false; });
  EXPECT_TRUE(waits.empty());
  waits.describe(start + 1s, delays);
  EXPECT_EQ(delays.locked_out.microseconds, 110'000U);
  EXPECT_EQ(delays.slowest[0].index, 2U);
  EXPECT_EQ(delays.slowest[0].wait(), 80ms);
  EXPECT_EQ(delays.slowest[1].index, 1U);
  waits.describe(start + 7s, delays);
  EXPECT_EQ(delays.slowest[0].index, 0U);
}

}  // namespace
}  // namespace fablock::detail
