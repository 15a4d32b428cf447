// Restarts while mirror 2 is away.
#include "tests/mirror/scenario.hpp"

namespace fablock::detail::server::search {
namespace {

using mirror::Standing;

class Pledged : public Scenario {
 protected:
  void await_pledges() {
    run_until([&] { return host(0).report().vouches_for(1) && host(1).report().vouches_for(0); });
  }
  void begin_without_the_third() {
    begin();
    stripe_->kill(2);
    await_pledges();
  }
  void begin_with_a_silent_third(mirror::Ticks long_silence) {
    begin({.tuning = {.long_silence = long_silence}});
    cut(0, 2), cut(1, 2);
    world_.run_for(3s);
  }
  void expect_that_it_waits(Number number) {
    EXPECT_FALSE(writes_within(3s));
    EXPECT_EQ(host(number).report().standing, Standing::starting);
  }
};

TEST_F(Pledged, MirrorsRestartInTurn) {
  begin_without_the_third();
  for (const Number number : {1, 0}) {
    stripe_->kill(number);
    stripe_->start(number);
    await_new_writes();
    await_pledges();
  }
  expect_recovery();
}

TEST_F(Pledged, AnEmptyDiskWaitsForTheThirdHoweverOftenItStarts) {
  begin_without_the_third();
  restart_empty(1);
  expect_that_it_waits(1);
  EXPECT_THAT(host(1).mirror->status().note, testing::HasSubstr("waits for mirror 2"));
  stripe_->kill(1);
  stripe_->start(1);
  expect_that_it_waits(1);
  expect_recovery();
}

TEST_F(Pledged, AnOldDiskWaitsForTheThirdHoweverOftenItStarts) {
  begin_without_the_third();
  const MemoryDisk old = host(0).disk;
  stripe_->kill(0);
  stripe_->start(0);
  await_new_writes();
  stripe_->kill(0);
  host(0).disk = old;
  for (int start = 0; start < 2; ++start) {
    stripe_->start(0);
    expect_that_it_waits(0);
    stripe_->kill(0);
  }
  expect_recovery();
}

TEST_F(Pledged, MirrorsWorkWithTheThirdAsSoonAsItIsBack) {
  begin_without_the_third();
  expect_recovery();
  stripe_->kill(0);
  EXPECT_TRUE(writes_within(1s));
}

TEST_F(Pledged, MirrorsThatRestartTogetherWait) {
  begin_without_the_third();
  for (const Number number : {0, 1}) stripe_->kill(number);
  for (const Number number : {0, 1}) stripe_->start(number);
  expect_that_it_waits(0);
  expect_recovery();
}

TEST_F(Pledged, AMirrorThatHasMovedWaits) {
  begin_without_the_third();
  stripe_->kill(1);
  stripe_->replace(1);
  expect_that_it_waits(1);
  expect_recovery();
}

TEST_F(Pledged, StaleUrlKeepsPledgedMirrorsDown) {
  begin();
  stripe_->kill(1);
  stripe_->replace(1);
  run_until([&] { return all_whole(); });
  stripe_->kill(2);
  await_pledges();
  stripe_->kill(0);
  stripe_->start_with_old_url(0, /*moved=*/1);
  expect_that_it_waits(0);
  stripe_->start(2);
  EXPECT_TRUE(writes_within(3s));
  EXPECT_TRUE(all_whole());
}

TEST_F(Pledged, MovedMirrorDelaysPledge) {
  begin();
  stripe_->kill(2);
  stripe_->replace(2);
  run_until([&] { return all_whole(); });
  world_.run_for(1s);
  ASSERT_FALSE(host(0).report().pledged || host(1).report().pledged);
  stripe_->kill(2);
  world_.run_for(1s);
  stripe_->kill(1);
  stripe_->start(1);
  EXPECT_TRUE(writes_within(3s));
  expect_recovery();
}

TEST_F(Pledged, AMovedMirrorsShortSilenceBindsNobody) {
  begin();
  stripe_->kill(2);
  stripe_->replace(2);
  run_until([&] { return all_whole(); });
  cut(0, 2), cut(1, 2);
  world_.run_for(10s);
  EXPECT_FALSE(host(0).report().pledged || host(1).report().pledged);
  expect_recovery();
}

TEST_F(Pledged, RemarkKeepsAnOldCause) {
  begin_without_the_third();
  stripe_->kill(1);
  world_.run_for(1s);
  const auto cause_for_mirror_1 = testing::ContainsRegex("mirror 1 \\([^)]*\\) \\[");
  ASSERT_THAT(host(0).mirror->status().note, cause_for_mirror_1);
  restart_empty(1);
  expect_that_it_waits(1);
  EXPECT_THAT(host(0).mirror->status().note, testing::Not(cause_for_mirror_1));
  expect_recovery();
}

TEST_F(Pledged, AShortSilenceBindsNobody) {
  begin_with_a_silent_third(mirror::Tuning{}.long_silence);
  stripe_->kill(1);
  stripe_->start(1);
  expect_that_it_waits(1);
  stripe_->kill(1);
  world_.heal();
  EXPECT_TRUE(writes_within(6s));
}

TEST_F(Pledged, AMirrorThatIsToldToStopPledgesFirst) {
  begin_with_a_silent_third(mirror::Tuning{}.long_silence);
  stripe_->stop(1);
  stripe_->start(1);
  EXPECT_TRUE(writes_within(1s));
}

TEST_F(Pledged, AMirrorShunsTheThirdUntilItsHolderReleasesIt) {
  begin_with_a_silent_third(10);
  await_pledges();
  world_.heal();
  cut(1, 0), cut(1, 2);
  EXPECT_FALSE(writes_within(8s));
  EXPECT_THAT(host(0).mirror->status().note, testing::HasSubstr("pledged to work only with mirror 1"));
  expect_recovery();
}

TEST_F(Pledged, AStartIsBoundByThePledgeThatItUses) {
  begin_without_the_third();
  stripe_->kill(1);
  stripe_->start(1);
  run_until([&] { return host(1).report().standing != Standing::starting; });
  EXPECT_TRUE(host(1).report().pledged);
}

TEST_F(Pledged, AnEmptyDiskIsBoundByThePledgeThatItCannotUse) {
  begin_without_the_third();
  restart_empty(1);
  expect_that_it_waits(1);
  stripe_->start(2);
  run_until([&] { return host(1).report().pledged != 0; });
  expect_recovery();
}

// Mirror 0 pledges to mirror 1.
class PledgeMessages : public testing::Test {
 protected:
  static constexpr mirror::Progress kMade{5, {.index = 9, .term = 5}};

  PledgeMessages() { pledger.bind_to(1); }
  bool vouches() const {
    mirror::Report report;
    report.mirror = 1;
    holder.describe(report);
    return report.vouches_for(0);
  }
  void hold() {
    holder.hear(0, pledger.message_for(1, kMade).value());
    holder.note_stored(kMade);
    ASSERT_TRUE(vouches());
  }

  mirror::Pledges pledger{0}, holder{1};
};

TEST_F(PledgeMessages, AreHeldOnlyByAMirrorThatHasCaughtUpAndKeepsItsLog) {
  EXPECT_FALSE(pledger.message_for(1, std::nullopt));
  holder.hear(0, pledger.message_for(1, kMade).value());
  holder.note_stored({4, kMade.log});
  holder.note_stored({5, {.index = 8, .term = 5}});
  EXPECT_FALSE(vouches());
  hold();
  holder.drop_held();
  EXPECT_FALSE(vouches());
}

TEST_F(PledgeMessages, ThatComeLateNeitherReleaseNorRenew) {
  const mirror::Pledge pledge = pledger.message_for(1, kMade).value();
  hold();
  const mirror::Pledge answer = holder.message_for(0, kMade).value();
  pledger.withdraw();
  pledger.hear(1, answer);
  EXPECT_EQ(pledger.shunned(), 2);
  holder.hear(0, pledger.message_for(1, kMade).value());
  holder.hear(0, pledge);
  holder.note_stored(kMade);
  EXPECT_FALSE(vouches());
  pledger.hear(1, holder.message_for(0, kMade).value());
  EXPECT_EQ(pledger.shunned(), mirror::kNobody);
}

TEST(PledgeFloor, OutlastsTheHoldersLog) {
  mirror::Startup startup(2);
  mirror::Report wiped;
  wiped.mirror = 1;
  mirror::Report vouching = wiped;
  vouching.last = {.index = 9, .term = 5};
  vouching.vouches_for_next = 1;
  startup.hear(vouching);
  startup.hear(wiped);
  EXPECT_TRUE(startup.below_floor({.index = 8, .term = 5}));
}

}  // namespace
}  // namespace fablock::detail::server::search
