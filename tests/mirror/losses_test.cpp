// First starts, restores and the loss of two disks.
#include <gtest/gtest-spi.h>

#include "server/core/area.hpp"
#include "server/core/copy.hpp"
#include "server/core/state_machine.hpp"
#include "server/mirror/report_body.hpp"
#include "tests/mirror/scenario.hpp"

namespace fablock::detail::server::search {
namespace {

using mirror::Standing;
using testing::HasSubstr;

class Losses : public Scenario {
 protected:
  bool has_log(Number number) { return host(number).up() && host(number).report().last.index != 0; }
  bool serves(Number number) { return host(number).mirror->status().numbers.serving != 0; }

  // From one file, whose label does not say that it is for mirrors.
  search::Setup slow_first_copy() {
    world_.latency = 40ms;
    search::Setup setup{.one_file = true, .was_lone = true};
    setup.tuning.copy_part_bytes = setup.tuning.copy_window_bytes = kPageBytes;
    return setup;
  }

  void kill_all() {
    for (Number number = 0; number < kMirrors; ++number) {
      if (host(number).up()) stripe_->kill(number);
    }
  }

  void keep_clients_away() {
    const std::vector<Machine> machines = stripe_->machines();
    for (const Machine client : std::span(machines).subspan(kMirrors)) {
      for (const Machine server : std::span(machines).first(kMirrors)) world_.cut(client, server, 1h);
    }
  }

  // The judge throws if a client sees that a write is gone.
  void expect_closed() {
    EXPECT_FALSE(writes_within(4s));
    world_.heal();
    EXPECT_FALSE(writes_within(4s));
    EXPECT_THAT(stripe_->refusal(), HasSubstr("fablock restore"));
  }

  void expect_to_wait_for_operator() {
    stripe_->start_all();
    EXPECT_FALSE(writes_within(4s));
    for (Number number = 0; number < kMirrors; ++number) {
      EXPECT_EQ(host(number).report().standing, Standing::starting);
      EXPECT_THAT(host(number).mirror->status().note, HasSubstr("Choose one"));
    }
  }

  void go_back_to_backup(std::chrono::milliseconds when) {
    kill_all();
    stripe_->put_backup(0, std::chrono::nanoseconds(when).count());
    for (const Number other : {1, 2}) stripe_->empty_disk(other);
    stripe_->start_all();
    run_until([&] { return all_whole(); });
  }

  Address last_page(Number number) {
    Store& store = host(number).mirror->replica().store();
    Address last = 0;
    for (StoredPages page; !(page = CopySource(store).read_pages(last + kPageBytes, 1)).bytes.empty();)
      last = page.address;
    return last;
  }

  // It stops the mirror cleanly, so that its log cannot mend the page.
  void damage(Number number, Address page) {
    bool closed = false;
    host(number).mirror->stop([&](const Result<>& /*outcome*/) { closed = true; });
    run_until([&] { return closed; });
    const Area area(host(number).mirror->replica().store().options().label, 0);
    stripe_->kill(number);
    host(number).disk.write_through(area.page_at(page / kPageBytes) + 1000, word::message(std::uint64_t{1}));
  }

  std::optional<Number> restorer() {
    for (Number number = 0; number < kMirrors; ++number) {
      if (host(number).mirror->restorable() != nullptr) return number;
    }
    return std::nullopt;
  }
};

TEST_F(Losses, FirstLeaderEmptiesAllMirrors) {
  stripe_.emplace(world_, search::Setup{}).start_all();
  run_until([&] { return stripe_->leader() && !(has_log(1) && has_log(2)); });
  const Number wiped = has_log(1) ? 2 : 1, kept = 3 - wiped;
  stripe_->kill(wiped);
  for (int look = 0; look < 2000; ++look, world_.run_for(1ms)) ASSERT_TRUE(has_log(kept));
  stripe_->kill(0);
  stripe_->empty_disk(0);
  expect_recovery();
}

TEST_F(Losses, RestoredBackupCommitsAlone) {
  stripe_.emplace(world_, slow_first_copy()).put_backup(0, 0);
  stripe_->start_all();
  run_until([&] { return serves(0); });
  EXPECT_TRUE(has_log(1) || has_log(2));
}

TEST_F(Losses, AFileThatALoneServersClientsWroteToCommitsAlone) {
  stripe_.emplace(world_, slow_first_copy()).start_all();
  run_until([&] { return stripe_->judge().writes() > 0; });
  EXPECT_FALSE(has_log(1) || has_log(2));
  expect_recovery();
}

TEST_F(Losses, StaleStripeWipesMovedOne) {
  stripe_.emplace(world_, slow_first_copy()).put_lone_file(0, {1});
  stripe_->start_idly(0, 4);
  stripe_->put_lone_file(1, {1, 6});
  expect_to_wait_for_operator();
  restart_empty(0);
  run_until([&] { return stripe_->leader().has_value(); });
  EXPECT_EQ(stripe_->leader(), 1U);
  expect_recovery();
}

TEST_F(Losses, FilesThatWereBothWrittenSinceTheyPartedWait) {
  stripe_.emplace(world_, slow_first_copy()).put_lone_file(0, {1, 2});
  stripe_->put_lone_file(1, {1, 4});
  expect_to_wait_for_operator();
  restart_empty(0);
  expect_recovery();
}

TEST_F(Losses, TwoFilesWithOneLastWriteDoNotOutvoteAThird) {
  stripe_.emplace(world_, slow_first_copy()).put_lone_file(2, {1, 2});
  for (const Number number : {0, 1}) stripe_->put_lone_file(number, {1});
  expect_to_wait_for_operator();
}

// As those of format 1 are.
TEST_F(Losses, FilesWhoseLastWritesHaveNoNameWait) {
  stripe_.emplace(world_, slow_first_copy());
  host(1).disk = host(0).disk;
  expect_to_wait_for_operator();
}

TEST_F(Losses, FilesWithOneLastWriteAreFoundedHoweverOftenOneWasStarted) {
  stripe_.emplace(world_, slow_first_copy());
  stripe_->put_lone_file(0, {1, 2});
  stripe_->put_lone_file(1, {1, 2}, Lineage::kMaxTerms - 256);
  stripe_->start_idly(1, 256 + 4);
  expect_recovery();
}

TEST_F(Losses, AnUnusedFileDoesNotWinTheFoundingWhenBothRestart) {
  stripe_.emplace(world_, slow_first_copy()).put_backup(1, 0);
  stripe_->start_idly(1, 4);
  stripe_->start_all();
  run_until([&] { return host(0).report().standing == Standing::leader; });
  host(0).process->stall_disk(1h);
  world_.cut(host(1).machine, host(0).machine, 1h);
  world_.cut(host(0).machine, host(2).machine, 1h);
  run_until([&] { return host(1).mirror->replica().saved().founded != 0; });
  kill_all();
  world_.heal();
  stripe_->start_all();
  ASSERT_LT(host(0).report().last.term, host(1).report().last.term);
  run_until([&] { return stripe_->leader().has_value(); });
  EXPECT_EQ(stripe_->leader(), 0U);
  expect_recovery();
}

// Beside a used file, each mirror has none, an unused one or a copy, and a lone server was started on those.
void found_among_restarts(std::uint64_t seed) {
  World world(seed);
  world.latency = world.one_of<Duration>({200us, 5ms, 40ms});
  Stripe stripe(world, {.one_file = true, .was_lone = true});
  const auto used = static_cast<Number>(world.below(kMirrors));
  stripe.put_lone_file(used, {7});
  for (const Number other : mirror::others(used)) {
    world.percent(50) ? stripe.put_backup(other, 0) : stripe.put_lone_file(other, {7});
    world.percent(25) ? stripe.empty_disk(other) : stripe.start_idly(other, 3);
  }
  for (int round = 0; round < 6; ++round) {
    stripe.start_all();
    const Time end = world.now() + world.up_to(1s);
    while (world.now() < end && !stripe.leader()) world.run_for(1ms);
    if (stripe.leader() && world.percent(70)) stripe.host(*stripe.leader()).process->stall_disk(1s);
    world.run_for(world.up_to(4 * world.latency));
    for (Number number = 0; number < kMirrors; ++number) {
      if (world.percent(80)) stripe.kill(number);
    }
  }
  stripe.start_all();
  stripe.await_progress("at the end");
  EXPECT_TRUE(stripe.host(used).mirror->replica().store().view().state().lineage.includes(2, 7));
}

TEST(Founding, KeepsTheUsedFileWhoeverRestarts) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_THROW(found_among_restarts(seed));
  }
}

TEST_F(Losses, OldMirrorUndoesBackupRestore) {
  stripe_.emplace(world_, search::Setup{});
  keep_clients_away();
  go_back_to_backup(1'800'000'000s);
  for (int restart = 0; restart < 3; ++restart) {
    kill_all();
    stripe_->start_all();
    run_until([&] { return all_whole(); });
  }
  const MemoryDisk given_up = host(2).disk;
  go_back_to_backup(1'800'000'000s + 1ms);
  expect_recovery();
  stripe_->kill(2);
  host(2).disk = given_up;
  expect_recovery();
}

TEST_F(Losses, LostMirrorElectsLaggingOne) {
  begin();
  cut(0, 2);
  await_new_writes();
  for (const Number number : {0, 1}) stripe_->kill(number);
  for (const Number number : {0, 1}) stripe_->empty_disk(number);
  stripe_->start_all();
  expect_closed();
}

TEST_F(Losses, LostElectionHangsRestore) {
  begin();
  keep_clients_away();
  for (const Number number : {1, 2}) restart_empty(number);
  run_until([&] { return host(0).mirror->restorable() != nullptr; });
  bool ready = false;
  host(0).mirror->prepare_restore([&] { ready = true; });
  const auto leads = [&] { return host(0).report().standing == Standing::leader; };
  run_until(leads);
  for (const Number number : {1, 2}) cut(0, number, 3s);
  run_until([&] { return !leads(); });
  ASSERT_FALSE(ready);
  run_until([&] { return ready && all_whole(); });
}

TEST_F(Losses, IdleFounderServesEmptyStripe) {
  stripe_.emplace(world_, search::Setup{.one_file = true});
  keep_clients_away();
  stripe_->start_all();
  run_until([&] { return all_whole(); });
  stripe_->kill(0);
  world_.heal();
  await_new_writes();
  kill_all();
  for (const Number number : {1, 2}) stripe_->empty_disk(number);
  stripe_->start_all();
  expect_closed();
}

// Mirror 2 has a file of its own, and goes away before it has heard of any leader.
TEST_F(Losses, UnusedMirrorWipesLostTwo) {
  stripe_.emplace(world_, search::Setup{}).start_all();
  const auto started = [&](Number number) { return host(number).report().standing != Standing::starting; };
  run_until([&] { return started(0) && started(1); });
  stripe_->kill(2);
  EXPECT_FALSE(writes_within(4s));
  EXPECT_THAT(host(0).mirror->status().note, HasSubstr("waits for mirror 2"));
  kill_all();
  for (const Number number : {0, 1}) stripe_->empty_disk(number);
  expect_recovery();
}

TEST_F(Losses, TwoOldMirrorDisksLoseRows) {
  begin();
  kill_all();
  const std::array old{host(0).disk, host(1).disk};
  expect_recovery();
  stripe_->kill(2);
  await_new_writes();
  kill_all();
  for (const Number number : {0, 1}) host(number).disk = old[number];
  // Starts that the third never hears of must not hide the one that they have forgotten.
  for (int restart = 0; restart < 3; ++restart) {
    for (const Number number : {0, 1}) stripe_->start(number);
    world_.run_for(200ms);
    kill_all();
  }
  stripe_->start_all();
  expect_closed();
}

// A known issue, which no rule can mend: the three disks are as they once really were.
TEST_F(Losses, TwoMachinesThatGoBackWithinOneStartLoseRows) {
  begin();
  stripe_->kill(2);
  const std::array old{host(0).disk, host(1).disk};
  await_new_writes();
  kill_all();
  for (const Number number : {0, 1}) host(number).disk = old[number];
  stripe_->start_all();
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(world_.run_for(4s)), "acknowledged write is lost");
}

TEST_F(Losses, RestorePrefersDamagedMirror) {
  begin();
  keep_clients_away();
  world_.run_for(1s);
  for (const Number number : {1, 2}) stripe_->kill(number);
  damage(0, last_page(0));
  stripe_->empty_disk(1);
  stripe_->start(0);
  run_until([&] { return !has_log(0); });
  stripe_->start_all();
  run_until([&] { return restorer().has_value(); });
  EXPECT_EQ(restorer(), 2U);
}

TEST_F(Losses, ADamagedMirrorThatIsAheadLeavesTheChoiceToTheOperator) {
  begin();
  stripe_->kill(2);
  await_new_writes();
  stripe_->kill(1);
  damage(0, last_page(0));
  stripe_->empty_disk(1);
  stripe_->start_all();
  world_.run_for(4s);
  EXPECT_EQ(restorer(), std::nullopt);
  EXPECT_THAT(stripe_->refusal(), HasSubstr("move the other file away"));

  restart_empty(2);
  run_until([&] { return restorer() == 0U; });
}

TEST_F(Losses, LeadingMirrorNeverFindsItsDamage) {
  search::Setup setup;
  setup.tuning.copy_part_bytes = kPageBytes;
  begin(setup);
  keep_clients_away();
  for (const Number number : {1, 2}) stripe_->kill(number);
  damage(0, last_page(0));
  stripe_->start_all();
  run_until([&] { return serves(0); });
  run_until([&] { return !has_log(0); });
  expect_recovery();
}

TEST_F(Losses, OldMachineOustsMovedMirror) {
  for (int trial = 0; trial < 8; ++trial) {
    World world(trial);
    Stripe stripe(world, {});
    stripe.start_all();
    stripe.await_progress("at first");
    stripe.kill(2);
    stripe.replace(2);
    stripe.await_progress("after the move");
    stripe.restart_replaced(2);
    world.run_for(1s);
    EXPECT_EQ(stripe.last_replaced().report().standing, Standing::stopped) << trial;
    EXPECT_TRUE(stripe.host(2).whole()) << trial;
  }
}

TEST_F(Losses, UnfilledOldMachineOustsMovedMirror) {
  begin(slow_first_copy());
  restart_empty(2);
  run_until([&] { return host(2).report().standing == Standing::copying; });
  stripe_->kill(2);
  stripe_->replace(2);
  stripe_->await_progress("after the move");
  stripe_->restart_replaced(2);
  world_.run_for(4s);
  EXPECT_EQ(stripe_->last_replaced().report().standing, Standing::stopped);
  EXPECT_TRUE(host(2).whole());
}

TEST(StateOfFormat3, NamesItsLastWriteUntilItHasForgottenThatTerm) {
  State state;
  state.lineage.open(2, 7);
  const auto last_write_at = [&](Index applied) {
    const Bytes stored = state.save();
    return State::load(View(stored).first(stored.size() - sizeof(WriteId)), applied).last_write;
  };
  Index last = 3;
  for (std::size_t start = 1; start < Lineage::kMaxTerms; ++start) state.lineage.open(++last, 10 + start);
  EXPECT_TRUE(last_write_at(last).is_same_as({3, 7}));
  state.lineage.open(++last, 1);
  EXPECT_FALSE(last_write_at(last).is_same_as(last_write_at(last)));
}

TEST(ReportBody, IsTheAddressAloneOnceTheStripeIsFounded) {
  mirror::Report report;
  const Bytes body = mirror::ReportBody{{3, 7}, "a:1"}.encode(report);
  EXPECT_EQ(word::printable(body), "a:1");
}

TEST(ReportBody, OfFormat3GivesItsAddressAndNoLastWrite) {
  mirror::Report report;
  report.written = report.has_floors = report.has_history = 1;
  Bytes body = word::message(std::uint64_t{1} << 40, std::uint64_t{5});
  Lineage lineage;
  lineage.open(2, 7);
  lineage.save(body);
  word::put(body, Index{3}, std::array{'a', ':', '1'});
  const mirror::ReportBody decoded = mirror::ReportBody::decode(report, body);
  EXPECT_EQ(decoded.address, "a:1");
  EXPECT_EQ(decoded.last_write.term_name, 0U);
}

TEST(ReportBody, ThatIsNoiseIsDecodedOrRefused) {
  std::mt19937_64 chance(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    mirror::Report report;
    report.has_floors = chance() % 2, report.has_history = chance() % 2, report.has_last_write = chance() % 2;
    Bytes body(chance() % 100);
    for (std::byte& byte : body) byte = static_cast<std::byte>(chance() % 8 == 0 ? chance() : 0);
    const auto decoded = attempt([&] { return mirror::ReportBody::decode(report, body); });
    ASSERT_TRUE(decoded || decoded.is(Errc::refused));
  }
}

// Only the one that has not heard of the founding may lead, and nobody would vote for its log.
TEST(GroupReports, TwoLossesInFoundingElectNobody) {
  std::array<mirror::Report, kMirrors> reports{};
  reports[0].lost = reports[1].lost = reports[2].unfounded = 1;
  reports[2].last = reports[2].remains = kFirstPosition;
  EXPECT_FALSE(mirror::GroupReports(reports).needs_restore());
  reports[1].last = reports[1].remains = {kFirstPosition.index + 1, mirror::kFirstMirroredTerm + 1};
  EXPECT_TRUE(mirror::GroupReports(reports).needs_restore());
  EXPECT_EQ(mirror::GroupReports(reports).best_remains(), 1U);
}

}  // namespace
}  // namespace fablock::detail::server::search
