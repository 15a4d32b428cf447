// Each test takes a history that is right, doctors one thing, and expects one promise to be found broken.
#include "check/checker.hpp"

#include <gmock/gmock.h>

#include <random>

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::uint32_t kPeers = 4;
constexpr std::uint32_t kRowBytes = 24;

class History : public testing::Test {
 protected:
  // Four peers take turns on domain 0, one each 100 us.
  History() {
    for (std::uint64_t epoch = 1; epoch <= 12; ++epoch) {
      calls.push_back(append_at(epoch * 100us, epoch));
      rows.push_back(row_of(calls.back()));
    }
  }

  static Event append_at(Duration time, std::uint64_t epoch) {
    const auto peer = static_cast<std::uint16_t>(epoch % kPeers);
    return {.answer = Answer::done,
            .peer = peer,
            .bytes = kRowBytes,
            .id = first_call_id(peer, 0, 0) + epoch,
            .epoch = epoch,
            .position = epoch,
            .called = time,
            .granted = time + 5us,
            .written = time + 6us,
            .unlocking = time + 10us,
            .ended = time + 12us};
  }

  static std::vector<std::byte> bytes_of(const Event& call) {
    std::vector<std::byte> bytes;
    make_row(call.id, call.bytes, bytes);
    return bytes;
  }

  static Event row_of(const Event& call) {
    return {.op = Op::stored,
            .domain = call.domain,
            .bytes = call.bytes,
            .id = call.id,
            .epoch = call.epoch,
            .position = call.position,
            .digest = digest(bytes_of(call)),
            .called = 1s};
  }

  // The last call's peer is killed while it holds the lock, and revoked 50 ms later. A waiter follows.
  void kill_the_last_holder(Duration regrant_after) {
    Event& victim = calls.back();
    victim.answer = Answer::crashed;
    victim.abandoned = true;
    rows.pop_back();
    const Duration death = victim.written;
    others.push_back({.op = Op::kill, .peer = victim.peer, .seat = 2, .life = 1, .called = death});
    others.push_back({.op = Op::revoked, .seat = 2, .life = 1, .called = death + 50ms});
    Event heir = append_at(death + 50ms + regrant_after - 5us, victim.epoch + 1);
    heir.called = death - 1us;
    heir.dirty = true;
    calls.push_back(heir);
    rows.push_back(row_of(heir));
  }

  // The verdict must not depend on the order in which the calls arrive.
  std::vector<std::string_view> broken() {
    std::vector<Event> events = calls;
    events.insert(events.end(), others.begin(), others.end());
    std::shuffle(events.begin(), events.end(), std::mt19937(7));
    events.insert(events.end(), rows.begin(), rows.end());
    Checker checker(rules);
    for (const Event& event : events) checker.add(event);
    checker.judge_before(650us);
    verdict = checker.finish();

    std::vector<std::string_view> names;
    for (std::size_t promise = 0; promise < kPromiseNames.size(); ++promise) {
      if (verdict.tallies[promise].broken > 0) names.push_back(kPromiseNames[promise]);
    }
    return names;
  }

  Rules rules{.peers = kPeers, .domains = 2, .longest_read = 64, .deadlines = true};
  std::vector<Event> calls;
  std::vector<Event> rows;
  std::vector<Event> others;
  Verdict verdict;
};

TEST_F(History, ThatIsRightPasses) {
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.appends_verified, 12);
}

TEST_F(History, WithOverlappingOwnersFails) {
  calls[3].unlocking = calls[4].granted + 1us;
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_F(History, WithOneEpochGrantedTwiceFailsEvenOnSeparateClocks) {
  calls[4].epoch = rows[4].epoch = calls[3].epoch;
  calls[4].clock = 1;
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_F(History, FromClocksThatDisagreePasses) {
  for (Event& call : calls) {
    call.clock = call.peer;
    for (Duration* time : {&call.called, &call.granted, &call.unlocking}) *time += (kPeers - call.peer) * 1h;
  }
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(History, InWhichARevokedWriteLandedFails) {
  calls[3].answer = Answer::refused;
  calls[3].error = Errc::revoked;
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_F(History, InWhichADeadHoldersRowFollowsItsHeirsFails) {
  calls[3].answer = Answer::crashed;
  std::swap(rows[3], rows[4]);
  EXPECT_THAT(broken(), testing::Contains("exclusion"));
}

TEST_F(History, WithAFallingEpochFails) {
  calls[8].called = calls[9].ended;
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_F(History, InWhichAReadMissedTheLastWriteFails) {
  Event read = append_at(2ms, 13);
  read.op = Op::read;
  read.position = kRowBytes;
  read.digest = digest(bytes_of(calls[11]));
  calls.push_back(read);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.reads_verified, 1);

  calls.back().digest = digest(bytes_of(calls[10]));
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_F(History, WithACrashThatWasRecoveredPassesAndIsTimed) {
  kill_the_last_holder(2ms);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.doubtful_absent, 1);
  EXPECT_EQ(Duration(verdict.regrant.max()), 2ms);
  EXPECT_EQ(Duration(verdict.outage.at("kill_host_survives").max()), 52ms);
}

TEST_F(History, InWhichTheNeighbourIsStruckBeforeItRevokesCountsAsALostHost) {
  const Event victim = calls.back();
  kill_the_last_holder(2ms);
  const auto neighbour = static_cast<std::uint16_t>(victim.peer ^ 1U);
  others.push_back(
      {.op = Op::pause, .peer = neighbour, .seat = 3, .life = 1, .called = victim.written + 1ms});
  calls.back().peer = victim.peer ^ 2U;
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_FALSE(verdict.outage.contains("kill_host_survives"));
  EXPECT_EQ(Duration(verdict.outage.at("kill_host_lost").max()), 52ms);
}

TEST_F(History, WithACrashThatNobodyWasToldOfFails) {
  kill_the_last_holder(2ms);
  calls.back().dirty = false;
  EXPECT_THAT(broken(), ElementsAre("dirty"));
}

TEST_F(History, WithASlowReclaimFailsInVirtualTimeAndIsOnlyCountedInRealTime) {
  kill_the_last_holder(251ms);
  EXPECT_THAT(broken(), ElementsAre("reclaim"));
  rules.deadlines = false;
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.late_reclaims, 1);
}

TEST_F(History, WithAStandstillNamesItsCause) {
  const auto causes = [&] {
    EXPECT_THAT(broken(), IsEmpty());
    return verdict.standstills;
  };
  EXPECT_THAT(causes(), IsEmpty());

  for (Event* call : {&calls[10], &calls[11]}) {
    for (Duration* time : {&call->granted, &call->written, &call->unlocking, &call->ended}) *time += 200ms;
  }
  EXPECT_THAT(causes(), ElementsAre(Pair("unknown", 1)));
  EXPECT_EQ(verdict.longest_standstills.at(0).length, calls[10].granted - calls[10].called);

  others.push_back({.op = Op::pause, .peer = calls[9].peer, .called = 50ms});
  EXPECT_THAT(causes(), ElementsAre(Pair("faults", 1)));
  calls[11].absent = 150ms;
  EXPECT_THAT(causes(), ElementsAre(Pair("waiter_absent", 1)));
  calls[10].absent = 150ms;
  EXPECT_THAT(causes(), ElementsAre(Pair("heir_absent", 1)));
  calls[9].ended += 150ms;
  EXPECT_THAT(causes(), ElementsAre(Pair("held", 1)));
}

TEST_F(History, WithASlowSweepFails) {
  others.push_back({.op = Op::revoked, .seat = 1, .life = 1, .called = 1ms});
  others.push_back({.op = Op::swept, .seat = 1, .life = 1, .called = 252ms});
  EXPECT_THAT(broken(), ElementsAre("reclaim"));
}

TEST_F(History, WithASlowSweepFailsUnlessNoPeerSurvived) {
  others.push_back({.op = Op::revoked, .seat = 1, .life = 1, .called = 5ms});
  others.push_back({.op = Op::swept, .seat = 1, .life = 1, .called = 300ms});
  for (std::uint16_t peer = 1; peer < kPeers; ++peer)
    others.push_back({.op = Op::pause, .peer = peer, .called = 6ms});
  EXPECT_THAT(broken(), ElementsAre("reclaim"));

  others.push_back({.op = Op::kill, .peer = 0, .called = 4ms});
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.late_reclaims, 1);
}

TEST_F(History, InWhichAWaiterIsPassedMoreThanNTimesFails) {
  calls[11].called = calls[11].announced = calls[11 - kPeers].called - 20us;
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.max_bypass, kPeers);

  calls[11].called = calls[11].announced = calls[10 - kPeers].called - 20us;
  EXPECT_THAT(broken(), ElementsAre("bypass"));
}

TEST_F(History, InWhichAnOfferWasSettledAsCommittedNeedsTheRowButNoPosition) {
  calls[5].shared = calls[5].settled = true;
  calls[5].epoch = calls[5].position = 0;
  EXPECT_THAT(broken(), IsEmpty());
  rows.erase(rows.begin() + 5);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_F(History, ThatLostAnAcknowledgedRowFails) {
  rows.erase(rows.begin() + 5);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_F(History, ThatLostTheLastRowFails) {
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_F(History, WithARepeatedRowFails) {
  rows.push_back(rows.back());
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_F(History, WithADamagedRowFails) {
  rows[5].digest ^= 1;
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_F(History, WithARowInOnlyOneOfItsColumnsFails) {
  calls.back().answer = Answer::crashed;
  calls.back().parts = 2;
  Event other = calls.back();
  other.part = other.domain = 1;
  calls.push_back(other);
  EXPECT_THAT(broken(), ElementsAre("appends"));

  rows.push_back(row_of(other));
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(History, MayLackOnlyThePeersThatAreKnownToBeLost) {
  std::erase_if(calls, [](const Event& call) { return call.peer == 3; });
  EXPECT_THAT(broken(), ElementsAre("appends"));

  rules.lost_peers = {3};
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.rows_of_lost_peers, 3);
}

TEST_F(History, WithAnErrorThatNoFaultExplainsFails) {
  others.push_back({.answer = Answer::refused, .error = Errc::corrupt});
  EXPECT_THAT(broken(), ElementsAre("errors"));
}

TEST_F(History, MayHaveNoRowTruncatedWhileItIsInDoubt) {
  others.push_back(
      {.op = Op::submit, .answer = Answer::unknown, .error = Errc::truncated, .intended = 2ms, .ended = 9ms});
  for (std::uint32_t life = 1; life <= 5; ++life)
    others.push_back({.op = Op::revoked, .seat = 7, .life = life, .called = life * 1ms});
  EXPECT_THAT(broken(), ElementsAre("errors"));
}

TEST(Histogram, QuantilesAreNeverLowAndAtMostHalfAPercentHigh) {
  Histogram histogram;
  for (std::uint64_t value = 1; value <= 1'000'000; ++value) histogram.add(value);
  for (const double share : {0.0001, 0.001, 0.5, 0.99, 1.0}) {
    EXPECT_GE(histogram.quantile(share), share * 1e6);
    EXPECT_LE(histogram.quantile(share), share * 1e6 * 1.005);
  }
}

}  // namespace
}  // namespace fablock::bench
