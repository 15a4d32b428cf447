#include "tests/mirror/search/search.hpp"

#include <gtest/gtest.h>

namespace fablock::detail::server::search {
namespace {

#ifdef FABLOCK_SANITIZED
constexpr std::uint64_t kSeedsInEach = 1;
#else
constexpr std::uint64_t kSeedsInEach = 10;
#endif

class MirrorSearch : public testing::TestWithParam<int> {};

TEST_P(MirrorSearch, FindsNoViolation) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= kSeedsInEach; ++seed) {
    EXPECT_EQ(search_seed(GetParam() * kSeedsInEach + seed, tally), "")
        << "fablock-mirror-search --trace --seeds 1 --first " << GetParam() * kSeedsInEach + seed;
  }
  EXPECT_GT(tally["writes"], 0);
  EXPECT_GT(tally["relaxed runs"], 0);
}

TEST_P(MirrorSearch, FindsNoWrongAnswerAfterTwoLosses) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= 3 * kSeedsInEach; ++seed) {
    const std::uint64_t own = 3 * kSeedsInEach * GetParam() + seed;
    EXPECT_EQ(search_losses(own, tally), "")
        << "fablock-mirror-search --losses --trace --seeds 1 --first " << own;
  }
  EXPECT_GT(tally["writes"], 0);
}

TEST_P(MirrorSearch, FindsNoViolationWhileOneMirrorIsAway) {
  Tally tally;
  for (std::uint64_t seed = 1 + GetParam(); seed <= 4 + kSeedsInEach; seed += 4) {
    EXPECT_EQ(search_absences(seed, tally), "")
        << "fablock-mirror-search --absences --trace --seeds 1 --first " << seed;
  }
  EXPECT_GT(tally["restarted beside one"], 0);
}

TEST_P(MirrorSearch, FindsNoViolationWhileMirrorsMove) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= kSeedsInEach; seed += 2) {
    EXPECT_EQ(search_moves(GetParam() * kSeedsInEach + seed, tally), "")
        << "fablock-mirror-search --moves --trace --seeds 1 --first " << GetParam() * kSeedsInEach + seed;
  }
  EXPECT_GE(tally["moves"], kSeedsInEach);
}

TEST(MirrorSearchSeed, TwoCandidatesDoNotFallIntoStep) {
  Tally tally;
  EXPECT_EQ(search_absences(1087, tally), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorSearch, testing::Range(0, 4));

}  // namespace
}  // namespace fablock::detail::server::search
