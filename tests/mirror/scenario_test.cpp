// Faults that one mirror may have, and the ways back from them.
#include "tests/mirror/scenario.hpp"

#include "server/core/area.hpp"
#include "server/core/state_machine.hpp"

namespace fablock::detail::server::search {
namespace {

using mirror::Standing;
using testing::HasSubstr;

TEST_F(Scenario, ALeaderThatIsKilledIsReplacedSoonerThanOneThatFallsSilent) {
  begin();
  stripe_->kill(0);
  EXPECT_LT(time_to_replace(0), 60ms);
  expect_recovery();
  run_until([&] { return stripe_->leader() == 0U; });
  stripe_->cut_power(0);
  EXPECT_LT(time_to_replace(0), 220ms);
  expect_recovery();
}

TEST_F(Scenario, ThePreferredMirrorGetsTheLeadBackAtItsFirstTryOnABusyStripe) {
  begin();
  world_.latency = 5ms;
  stripe_->kill(0);
  time_to_replace(0);
  const Term before = term();
  stripe_->start(0);
  const Time started = world_.now();
  run_until([&] {
    for (const Number other : {1, 2}) {
      if (host(other).mirror->status().numbers.serving != 0) host(other).mirror->confirm([] {});
    }
    return stripe_->leader() == 0U;
  });
  EXPECT_LT(world_.now() - started, 2s);
  EXPECT_EQ(term(), before + 1);
}

// A process goes on serving each of its stripes until all have been handed over.
TEST_F(Scenario, TheLeadIsNotHandedToAMirrorThatIsStoppingToo) {
  begin();
  const Term before = term();
  for (const Number number : {2, 0}) host(number).mirror->leave([] {});
  world_.run_for(1s);
  EXPECT_EQ(stripe_->leader(), 1U);
  EXPECT_EQ(term(), before + 1);
  host(1).mirror->leave([] {});
  world_.run_for(1s);
  EXPECT_EQ(term(), before + 1);
}

TEST_F(Scenario, NoTroubleOfOneFollowerCostsAnElection) {
  begin();
  const Term before = term();
  cut(0, 1, 3s);
  world_.run_for(4s);
  host(2).process->pause(3s);
  world_.run_for(4s);
  restart_empty(1);
  expect_recovery();
  EXPECT_EQ(term(), before);
}

TEST_F(Scenario, CutOffCandidateDeposesLeader) {
  begin();
  const Term first = term();
  stripe_->kill(0);
  time_to_replace(0);
  stripe_->start(0);
  // The preferred mirror has been invited back, and is cut off before it can ask for a vote.
  run_until([&] { return host(0).report().standing == Standing::candidate; });
  cut(0, 1, 5s);
  cut(0, 2, 5s);
  world_.run_for(4s);
  EXPECT_EQ(host(0).report().term, first + 2);
  expect_recovery();
}

TEST_F(Scenario, FollowersWithStalledDisksKeepTheirLeader) {
  begin();
  const Term before = term();
  for (const Number follower : {1, 2}) host(follower).process->stall_disk(2s);
  EXPECT_FALSE(writes_within(1s));
  expect_recovery();
  EXPECT_EQ(term(), before);
}

TEST_F(Scenario, ALeaderWithAStalledDiskHoldsNobodyUp) {
  begin({.cache_bytes = 128 << 10});
  host(0).process->stall_disk(60s);
  for (int second = 0; second < 10; ++second) EXPECT_TRUE(writes_within(2s)) << second;
}

TEST_F(Scenario, ThePreferredMirrorDoesNotAskToLeadWhileItsDiskIsSlow) {
  begin();
  stripe_->kill(0);
  time_to_replace(0);
  const Term before = term();
  stripe_->start(0);
  for (int write = 0; write < 50; ++write) {
    host(0).process->stall_disk(400ms);
    world_.run_for(402ms);
  }
  EXPECT_EQ(term(), before);
  run_until([&] { return stripe_->leader() == 0U; });
}

// Three mirrors on one machine share its disk, so tests on real processes must not wait for the preferred
// one.
TEST_F(Scenario, ThePreferredMirrorDoesNotAskToLeadWhileAllDisksAreAsSlow) {
  begin();
  stripe_->kill(0);
  time_to_replace(0);
  const Term before = term();
  stripe_->start(0);
  for (int stall = 0; stall < 25; ++stall) {
    for (const Number number : {0, 1, 2}) host(number).process->stall_disk(120ms);
    world_.run_for(400ms);
  }
  EXPECT_TRUE(host(0).report().fit);
  EXPECT_EQ(term(), before);
  world_.run_for(2500ms);
  EXPECT_EQ(stripe_->leader(), 0U);
}

TEST_F(Scenario, ALeaderThatOnlyTheClientsCannotReachHandsOver) {
  begin();
  const std::vector<Machine> machines = stripe_->machines();
  for (const Machine client : std::span(machines).subspan(kMirrors)) world_.cut(client, host(0).machine, 1h);
  time_to_replace(0);
  EXPECT_TRUE(writes_within(2s));
  for (int look = 0; look < 200; ++look) {
    world_.run_for(50ms);
    ASSERT_NE(stripe_->leader(), 0U) << "it took the lead back";
  }
  expect_recovery();
}

TEST_F(Scenario, LocalReaderKeepsCutOffLeader) {
  begin();
  const std::vector<Machine> machines = stripe_->machines();
  for (const Machine client : std::span(machines).subspan(kMirrors)) world_.cut(client, host(0).machine, 1h);
  run_until([&] {
    if (host(0).mirror->status().numbers.serving != 0) host(0).mirror->confirm([] {});
    return stripe_->leader().value_or(0) != 0;
  });
  EXPECT_TRUE(writes_within(2s));
}

// A peer that only reads, as a joiner does while it watches the heartbeats of full seats.
class Watcher : public Client {
 public:
  Watcher(World& world, Judge& judge, const std::vector<Machine>& servers)
      : Client(world, judge, 99, servers) {
    pace_ = 20ms;
    open_stream(word::Role::peer, kWriters, 1);
  }

 private:
  void act() override {
    Bytes run = word::message(word::Verb::run);
    word::RunHead{}.put(run);
    word::AccessWriter().put(run, {word::Operation::read, kBoard, sizeof(Board)});
    if (unanswered() == 0)
      request(std::move(run), [](const Judge::Past& /*before*/, word::Reader /*answer*/) {});
  }
  void on_revoked() override { throw Violation("the watcher was revoked"); }
};

TEST_F(Scenario, ALeaderKeepsTheLeadWhileAPeerReadsFromIt) {
  begin();
  const std::vector<Machine> machines = stripe_->machines(), leader{host(0).machine};
  const Watcher watcher(world_, stripe_->judge(), leader);
  const Term before = term();
  for (const Machine client : std::span(machines).subspan(kMirrors)) world_.cut(client, host(0).machine, 1h);
  world_.run_for(4s);
  EXPECT_GT(watcher.answers(), 0);
  EXPECT_EQ(term(), before);
}

TEST_F(Scenario, ALeaderWhoseDiskIsNearlyFullHandsOver) {
  begin();
  host(0).disk.set_capacity(host(0).disk.stored_bytes() + (1 << 20));
  time_to_replace(0);
  world_.run_for(10s);
  EXPECT_NE(stripe_->leader(), 0U);
  EXPECT_THAT(host(0).mirror->status().note, HasSubstr("its disk is full"));
  expect_recovery();
}

TEST_F(Scenario, ALeaderThatIsCutOffAnswersNoRead) {
  begin();
  // Answers to earlier rounds are still on their way.
  world_.cut(host(1).machine, host(0).machine, 80ms);
  world_.run_for(60ms);
  for (const Number follower : {1, 2}) world_.cut(host(0).machine, host(follower).machine, 1h);
  bool confirmed = false;
  host(0).mirror->confirm([&] { confirmed = true; });
  time_to_replace(0);
  EXPECT_FALSE(confirmed);
  expect_recovery();
  EXPECT_FALSE(confirmed);
}

// Only mirror 0 and the lost disk had the last entries.
TEST_F(Scenario, AnEmptyMirrorElectsNobodyWhoLacksWhatItAcknowledged) {
  begin();
  cut(0, 2);
  await_new_writes();
  stripe_->kill(0);
  restart_empty(1);
  EXPECT_FALSE(writes_within(2s));
  EXPECT_THAT(host(1).mirror->status().note, HasSubstr("waits for mirror 0"));

  stripe_->start(0);
  world_.heal();
  run_until([&] { return host(1).report().standing != Standing::starting; });
  cut(0, 1);
  cut(0, 2);
  EXPECT_FALSE(writes_within(2s));
  expect_recovery();
}

TEST_F(Scenario, AMirrorWithAnOldDiskDoesNotCampaign) {
  begin();
  cut(0, 2);
  const MemoryDisk old = host(1).disk;
  await_new_writes();
  // Mirror 2 too, or it would still get what the cut has held back.
  for (Number number = 0; number < kMirrors; ++number) stripe_->kill(number);
  host(1).disk = old;
  world_.heal();
  stripe_->start_all();
  const auto started = [&](Number number) { return host(number).report().standing != Standing::starting; };
  run_until([&] { return started(1) && started(2); });
  cut(0, 1);
  cut(0, 2);
  EXPECT_FALSE(writes_within(2s));
  expect_recovery();
}

TEST_F(Scenario, PowerLostOnAllThreeLosesNothing) {
  world_.disk_time = 20ms;
  begin();
  for (int round = 0; round < 5; ++round) {
    for (Number number = 0; number < kMirrors; ++number) stripe_->cut_power(number);
    expect_recovery();
  }
}

TEST_F(Scenario, UnderMemoryOnePowerLossIsMendedAndTwoNeedARestore) {
  begin({.memory = true});
  stripe_->cut_power(0);
  expect_recovery();
  for (const Number number : {0, 1}) stripe_->cut_power(number);
  stripe_->start_all();
  EXPECT_FALSE(writes_within(4s));
  EXPECT_THAT(stripe_->refusal(), HasSubstr("fablock restore"));
}

TEST_F(Scenario, UnderMemoryARestoreAfterThreePowerLossesKeepsEveryRevocation) {
  begin({.memory = true});
  world_.run_for(2s);
  for (Number number = 0; number < kMirrors; ++number) stripe_->cut_power(number);
  stripe_->start_all();
  EXPECT_FALSE(writes_within(4s));
  EXPECT_THAT(stripe_->refusal(), HasSubstr("fablock restore"));

  begin_restore();
  const auto& revoked = stripe_->judge().past().revoked;
  ASSERT_GT(std::ranges::max(revoked), 0);
  for (Number number = 0; number < kMirrors; ++number) {
    const AccessControl& access = host(number).mirror->replica().store().machine().state().access;
    EXPECT_TRUE(access.restoring);
    for (Seat seat = 0; seat < kWriters; ++seat) EXPECT_GE(access.ended[seat].life, revoked[seat]);
  }
}

TEST_F(Scenario, ALostDiskThatTurnsUpAfterARestoreDoesNotUndoIt) {
  begin();
  const MemoryDisk backup = host(0).disk;
  for (int election = 0; election < 4; ++election) {
    stripe_->kill(stripe_->leader().value());
    expect_recovery();
  }
  const MemoryDisk lost = host(2).disk;
  for (Number number = 0; number < kMirrors; ++number) {
    stripe_->kill(number);
    stripe_->empty_disk(number);
  }
  host(0).disk = backup;
  stripe_->start_all();
  begin_restore();

  for (Number number = 0; number < kMirrors; ++number) stripe_->kill(number);
  host(2).disk = lost;
  stripe_->start_all();
  run_until([&] { return all_whole() && stripe_->compare_pages(); });
  EXPECT_TRUE(host(2).mirror->replica().store().machine().state().access.restoring);
}

TEST_F(Scenario, AClientThatHasSeenMoreThanTheLeaderClosesTheStripeOnEveryMirror) {
  begin();
  host(0).mirror->disk_is_old(1 << 30);
  EXPECT_FALSE(writes_within(1s));
  stripe_->kill(0);
  time_to_replace(0);
  EXPECT_FALSE(writes_within(1s));
  EXPECT_THAT(stripe_->refusal(), HasSubstr("restore"));
}

TEST_F(Scenario, ThreeEmptyMirrorsServeNobody) {
  begin();
  for (Number number = 0; number < kMirrors; ++number) restart_empty(number);
  EXPECT_FALSE(writes_within(4s));
  EXPECT_THAT(host(0).mirror->status().note, HasSubstr("all three mirrors are empty"));
}

TEST_F(Scenario, ACopyCarriesOnlyStoredPagesWhileTheOthersServe) {
  search::Setup setup;
  setup.tuning.copy_part_bytes = setup.tuning.copy_window_bytes = 4096;
  begin(setup);
  world_.latency = 20ms;
  restart_empty(2);
  run_until([&] { return host(2).mirror->status().numbers.copied_bytes > 0; });
  EXPECT_THAT(host(2).mirror->status().note, HasSubstr("is copying the stripe from mirror 0"));
  const std::uint64_t writes = stripe_->judge().writes();
  run_until([&] { return host(2).whole(); });
  EXPECT_GT(stripe_->judge().writes(), writes);
  EXPECT_LT(host(2).mirror->status().numbers.copied_bytes, kStripeBytes / 32);
  world_.latency = 500us;
  run_until([&] { return stripe_->compare_pages(); });
}

TEST_F(Scenario, ScrubMissesCachedPages) {
  search::Setup setup;
  setup.tuning.scrub = 100;
  begin(setup);
  const std::vector<Machine> machines = stripe_->machines();
  for (const Machine client : std::span(machines).subspan(kMirrors)) {
    for (Number number = 0; number < kMirrors; ++number) world_.cut(client, host(number).machine, 1h);
  }
  restart_empty(2);
  run_until([&] { return host(2).whole(); });
  world_.run_for(2s);
  // The copy has left its pages both in the file and in the cache.
  const Store& store = host(2).mirror->replica().store();
  const std::uint64_t page =
      host(2).disk.next_data(Area(store.options().label, 0).page_at(kBoard / kPageBytes));
  host(2).disk.write_through(page, Bytes(64, std::byte{0x5A}));
  const std::uint64_t starts = host(2).report().starts[2].count;
  world_.run_for(5s);
  EXPECT_GT(host(2).report().starts[2].count, starts);
  EXPECT_TRUE(host(2).whole());
  Bytes mended(64);
  host(2).disk.read(page, mended);
  EXPECT_NE(mended, Bytes(64, std::byte{0x5A}));
}

TEST_F(Scenario, ALoneServerServesWhileItFillsItsFirstMirrors) {
  search::Setup setup{.one_file = true, .was_lone = true};
  // The copy must outlast the wait for all three to write down the founding.
  setup.tuning.copy_part_bytes = setup.tuning.copy_window_bytes = 4096;
  stripe_.emplace(world_, setup).start_all();
  run_until([&] { return host(0).mirror->status().numbers.serving != 0; });
  EXPECT_FALSE(host(1).mirror->replica().has_log() && host(1).whole());
  EXPECT_FALSE(host(2).mirror->replica().has_log() && host(2).whole());
  expect_recovery();
}

TEST_F(Scenario, AFirstLeaderNeverHasTheOnlyFile) {
  stripe_.emplace(world_, search::Setup{}).start_all();
  run_until([&] {
    EXPECT_TRUE(host(1).mirror->replica().has_log() || host(2).mirror->replica().has_log());
    return host(1).whole() && host(2).whole();
  });
}

// A real clock, an address or a byte that was never set would make a scenario's result a matter of luck.
TEST(Seed, DecidesEveryMessageOfAStripeAndItsTime) {
  const auto messages = [](std::uint64_t seed) {
    std::vector<std::tuple<Time, Machine, Bytes>> sent;
    World world(seed);
    world.edit_message = [&](Machine from, Bytes& message) { sent.emplace_back(world.now(), from, message); };
    Stripe stripe(world, {});
    stripe.start_all();
    stripe.await_progress("at first");
    return sent;
  };
  const auto first = messages(1);
  EXPECT_TRUE(messages(2) != first);
  EXPECT_TRUE(messages(1) == first);
}

}  // namespace
}  // namespace fablock::detail::server::search
