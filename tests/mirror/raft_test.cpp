#include "server/mirror/raft.hpp"

#include <gtest/gtest.h>

// As in raft.cpp.
#define static_assert(...) static_assert(true)
extern "C" {
#include <raft.h>
}
#undef static_assert

namespace fablock::detail::server::mirror {
namespace {

// As long as they can be written.
constexpr Term kTerm = 9'000'000'000'000'000'000U;
constexpr Index kBase = 1'000'000'000'000'000'000U;
constexpr Position kLast{kBase + 1000, kTerm + 1};

Tail long_log() {
  Tail log({kBase, kTerm});
  for (Index index = kBase + 1; index <= kLast.index; ++index) {
    log.put({{index, index < kLast.index ? kTerm : kLast.term},
             Entry::kCommands,
             std::make_shared<const Bytes>()});
  }
  return log;
}

TEST(Raft, RestartedMirrorOverflowsBuffer) {
  const Ballot ballot{kTerm + 2, 2};
  Raft raft(0, ballot, long_log());
  EXPECT_EQ(raft.ballot(), ballot);
  EXPECT_EQ(raft.committed(), kBase);
  EXPECT_EQ(raft.campaign(true).value_or(VoteRequest{}).last, kLast);
}

TEST(Raft, TheLogThatItStartsWithDecidesItsVoteAndCanBeOverwritten) {
  Raft raft(0, {kTerm + 2}, long_log());
  const Position shorter{kLast.index - 1, kTerm};
  EXPECT_FALSE(raft.vote(2, {.term = kTerm + 2, .last = shorter}).granted);
  EXPECT_TRUE(raft.vote(2, {.term = kTerm + 2, .last = kLast}).granted);
  EXPECT_EQ(raft.append(2, {.term = kTerm + 2, .previous = shorter, .entry_term = kTerm + 2}),
            Raft::Match::taken);
  EXPECT_EQ(raft.committed(), kBase);
}

// Debian's build leaves out the assertion that such an entry has a batch, but still frees it.
TEST(Raft, RaftAssertionAbortsMirror) {
  Raft raft(0, {kTerm + 2}, long_log());
  const Append append{.term = kTerm + 2, .previous = kLast, .entry_term = kTerm + 2};
  ASSERT_EQ(raft.append(2, append), Raft::Match::taken);

  int freed = 0;
  raft_heap counting = *raft_heap_get();
  counting.data = &freed;
  counting.free = [](void* count, void* memory) {
    *static_cast<int*>(count) += memory != nullptr ? 1 : 0;
    std::free(memory);
  };
  raft_heap_set(&counting);
  const Raft::Match again = raft.append(2, append);
  raft_heap_set_default();
  EXPECT_EQ(again, Raft::Match::held);
  EXPECT_EQ(freed, 1);
}

TEST(Raft, AnElectionThatComesToNothingIsFollowedByATrial) {
  Raft raft(0, {kTerm + 2}, long_log());
  raft.campaign(false);
  const Ballot ballot = raft.ballot();
  EXPECT_EQ(ballot, (Ballot{kTerm + 3, 0}));
  EXPECT_TRUE(raft.campaign(true).value_or(VoteRequest{}).trial);
  EXPECT_EQ(raft.ballot(), ballot);
}

TEST(Raft, AnInvitationEndsATrial) {
  Raft raft(0, {kTerm + 2}, long_log());
  EXPECT_TRUE(raft.campaign(true).value_or(VoteRequest{}).trial);
  raft.campaign(false);
  EXPECT_EQ(raft.term(), kTerm + 3);
}

TEST(Raft, ALeaderThatHearsNothingStepsDownAfterItsPatience) {
  Raft raft(0, {kTerm + 2}, long_log());
  raft.campaign(false);
  raft.count(1, {.term = raft.term(), .granted = 1});
  raft.acknowledged(1, kLast.index);
  int ticks = 0;
  for (; raft.leading() && ticks < 100; ++ticks) raft.tick(20);
  EXPECT_NEAR(ticks, 20, 1);
}

}  // namespace
}  // namespace fablock::detail::server::mirror
