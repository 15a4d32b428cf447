// Mirrors whose links, disks or memory are not enough for what their clients send.
#include <gtest/gtest-spi.h>

#include "fabric/word/room_watch.hpp"
#include "tests/mirror/scenario.hpp"

namespace fablock::detail::server::search {
namespace {

using mirror::Replica;
using testing::HasSubstr;

constexpr Machine kOwnMachine = 99;
constexpr Address kUnwatched = 13 << 20;  // The judge looks at nothing from there on.

// A peer that does not wait for one write before it sends the next, as with heartbeats.
class Sender : public Client {
 public:
  // It writes a word of the lock table, and one on each of so many new pages.
  Sender(World& world, Judge& judge, const std::vector<Machine>& servers, std::size_t pages_in_a_run = 0)
      : Client(world, judge, kOwnMachine, servers), pages_in_a_run_(pages_in_a_run) {
    pace_ = 10ms;
    patience_ = 3s;
    open_stream(word::Role::peer, kWriters, 1);
  }

  // With its next run.
  void discard_every_page() { discarding_ = true; }
  void write_every_page_again() { next_page_ = kUnwatched; }
  bool wrote_every_page() const { return next_page_ == kStripeBytes && unanswered() == 0; }

 private:
  void act() override {
    if (unanswered() == word::kMaxUnansweredRuns || (next_page_ == kStripeBytes && !discarding_)) return;
    Bytes run = word::message(word::Verb::run);
    ++head_.number;
    head_.put(run);
    const Bytes value = word::message(head_.number);
    word::AccessWriter accesses;
    accesses.put(run, {word::Operation::write, 0, word::kWordBytes, value.data()});
    if (std::exchange(discarding_, false))
      accesses.put(run, {word::Operation::discard, kUnwatched, kStripeBytes - kUnwatched});
    for (std::size_t page = 0; page < pages_in_a_run_ && next_page_ < kStripeBytes;
         ++page, next_page_ += kPageBytes)
      accesses.put(run, {word::Operation::write, next_page_, word::kWordBytes, value.data()});
    request(std::move(run),
            [this, number = head_.number](const Judge::Past& /*before*/, word::Reader /*answer*/) {
              head_.settled = number;
            });
  }
  void on_revoked() override { throw Violation("the sender was revoked"); }

  const std::size_t pages_in_a_run_;
  word::RunHead head_;
  Address next_page_ = kUnwatched;
  bool discarding_ = false;
};

class Strain : public Scenario {
 protected:
  // Once every mirror has started.
  const std::vector<Machine>& servers() {
    servers_ = {host(0).machine, host(1).machine, host(2).machine};
    return servers_;
  }
  // And waits for the checkpoints that their discards have asked for.
  void cut_usual_clients_off() {
    const std::vector<Machine> machines = stripe_->machines();
    for (const Machine client : std::span(machines).subspan(kMirrors)) {
      for (const Machine server : servers()) world_.cut(client, server, 1h);
    }
    world_.run_for(3s);
  }
  Store& store(Number number) { return host(number).mirror->replica().store(); }

 private:
  std::vector<Machine> servers_;
};

TEST_F(Strain, LostRepliesStallStripe) {
  begin();
  const Sender sender(world_, stripe_->judge(), servers());
  run_until([&] { return sender.answers() > 10; });
  world_.cut(host(0).machine, kOwnMachine, 1h);
  const std::vector<Machine> machines = stripe_->machines();
  for (const Machine client : std::span(machines).subspan(kMirrors)) {
    world_.cut(host(0).machine, client, 1h);
    world_.cut(client, host(0).machine, 1h);
  }
  // The others look for a leader all the while, as peers do.
  const Time began = world_.now();
  run_until([&] {
    host(1).mirror->note_turned_away(/*stream=*/1);
    return stripe_->leader().value_or(0) != 0;
  });
  EXPECT_LT(world_.now() - began, 250ms);
  expect_recovery();
}

// Each of its runs writes the same 32 KiB, which do not compress.
class BulkSender : public Client {
 public:
  BulkSender(World& world, Judge& judge, const std::vector<Machine>& servers)
      : Client(world, judge, kOwnMachine, servers) {
    pace_ = 4ms;
    patience_ = 3s;
    open_stream(word::Role::peer, kWriters, 1);
    std::ranges::generate(bytes_, [random = std::mt19937(1)]() mutable { return std::byte(random()); });
  }

  bool rests = false;

 private:
  void act() override {
    if (rests || unanswered() == word::kMaxUnansweredRuns) return;
    Bytes run = word::message(word::Verb::run);
    ++head_.number;
    head_.put(run);
    word::AccessWriter().put(run, {word::Operation::write, kUnwatched, kBytes, bytes_.data()});
    request(std::move(run),
            [this, number = head_.number](const Judge::Past& /*before*/, word::Reader /*answer*/) {
              head_.settled = number;
            });
  }
  void on_revoked() override { throw Violation("the sender was revoked"); }

  static constexpr std::uint32_t kBytes = 32 << 10;
  Bytes bytes_ = Bytes(kBytes);
  word::RunHead head_;
};

TEST_F(Strain, AFollowerAppliesLargeEntriesTogetherAndLeavesNoneOver) {
  begin();
  cut_usual_clients_off();
  BulkSender sender(world_, stripe_->judge(), servers());
  run_until([&] { return sender.answers() > 10; });
  const Index first = store(1).applied().index;
  Index batches = 0;
  for (int step = 0; step < 300; ++step) {
    const Index before = store(1).applied().index;
    world_.run_for(1ms);
    batches += store(1).applied().index != before ? 1 : 0;
  }
  EXPECT_GT(store(1).applied().index - first, 3 * batches);
  sender.rests = true;
  world_.run_for(100ms);
  EXPECT_EQ(store(1).applied(), store(0).applied());
}

TEST_F(Strain, SlowFollowerTakesTheLead) {
  begin();
  stripe_->kill(0);
  time_to_replace(0);
  stripe_->start(0);
  const Term before = term();
  for (const Time until = world_.now() + 10s; world_.now() < until; world_.run_for(41ms)) {
    for (const Number other : {1, 2}) world_.cut(host(0).machine, host(other).machine, 40ms);
  }
  EXPECT_EQ(term(), before);
  run_until([&] { return stripe_->leader() == 0; });
}

TEST_F(Strain, UnreachableMirrorTakesAndKeepsTheLead) {
  begin();
  stripe_->kill(0);
  time_to_replace(0);
  world_.refuses_calls = host(0).machine;
  stripe_->start(0);
  const Term before = term();
  world_.run_for(10s);
  EXPECT_TRUE(all_whole());
  EXPECT_EQ(term(), before);
  world_.refuses_calls.reset();
  run_until([&] { return stripe_->leader() == 0; });
}

// The clients that are connected to it already go on, as those of its own machine would.
TEST_F(Strain, UnreachableMirrorKeepsALeadThatItHasWon) {
  begin();
  const auto seek_for = [&](Duration length) {
    for (const Time until = world_.now() + length; world_.now() < until; world_.run_for(10ms)) {
      if (stripe_->leader() == 0) host(1).mirror->note_turned_away(/*stream=*/1);
    }
  };
  const Term before = term();
  seek_for(3s);
  EXPECT_EQ(term(), before) << "one client that is cut off has deposed a leader that all others reach";
  world_.refuses_calls = host(0).machine;
  stripe_->kill(1);
  stripe_->start(1);
  seek_for(10s);
  EXPECT_EQ(stripe_->leader(), 1);
  EXPECT_EQ(term(), before + 1);
}

// Each command asks every mirror once, and is a stream of its own.
TEST_F(Strain, StatusPollsPassTheLeadAround) {
  begin();
  cut_usual_clients_off();
  const Term before = term();
  for (std::uint64_t command = 1; command <= 100; ++command) {
    for (const Number follower : {1, 2}) host(follower).mirror->note_turned_away(command);
    world_.run_for(50ms);
  }
  EXPECT_EQ(term(), before);
}

// The leader has greeted this client, which tries the others only each time that it has waited in vain.
TEST_F(Strain, AClientThatWaitsForASlowLeaderMovesNothing) {
  begin();
  cut_usual_clients_off();
  const Term before = term();
  for (int visit = 0; visit < 10; ++visit, world_.run_for(500ms)) host(1).mirror->note_turned_away(1);
  EXPECT_EQ(term(), before);
}

// Each of them reads once, and none is a peer.
class Visitor : public Client {
 public:
  Visitor(World& world, Judge& judge, const std::vector<Machine>& servers)
      : Client(world, judge, kOwnMachine, servers) {
    pace_ = 10ms;
    patience_ = 3s;
    open_stream(word::Role::observer, 0, 0);
  }

 private:
  void act() override {
    if (unanswered() + answers() != 0) return;
    Bytes run = word::message(word::Verb::run);
    word::RunHead{}.put(run);
    word::AccessWriter().put(run, {word::Operation::read, 0, word::kWordBytes});
    request(std::move(run), [](const Judge::Past& /*before*/, word::Reader /*answer*/) {});
  }
  void on_revoked() override { throw Violation("the visitor was revoked"); }
};

TEST_F(Strain, OneSlowCallerDoesNotDeposeAnIdleLeaderThatOthersCall) {
  begin();
  cut_usual_clients_off();
  const Term before = term();
  const std::vector<Machine> only_leader{host(0).machine};
  std::deque<Visitor> visitors;
  for (int turn = 0; turn < 40; ++turn, world_.run_for(50ms)) {
    visitors.emplace_back(world_, stripe_->judge(), only_leader);
    host(1).mirror->note_turned_away(/*stream=*/1);
  }
  EXPECT_EQ(visitors.front().answers(), 1);
  EXPECT_EQ(term(), before);
}

// No leader can help clients that are starved themselves.
TEST_F(Strain, ClientsThatReachNoLeaderMoveTheLeadAtMostOnceASecond) {
  begin();
  cut_usual_clients_off();
  const Term before = term();
  for (const Time until = world_.now() + 5s; world_.now() < until; world_.run_for(10ms)) {
    for (const Number one : {0, 1, 2}) host(one).mirror->note_turned_away(/*stream=*/1);
  }
  world_.run_for(500ms);
  EXPECT_THAT(term() - before, testing::AllOf(testing::Gt(1), testing::Le(6)));
}

// A client that writes nothing asks every mirror after each change of leader, until one of them serves.
class IdleClient : public Strain {
 protected:
  void expect_few_elections(Duration disk_stall) {
    begin();
    cut_usual_clients_off();
    const Term before = term();
    const auto serves = [&](Number one) { return host(one).mirror->status().numbers.serving != 0; };
    const auto ask_everybody = [&] {
      for (const Number one : {0, 1, 2}) host(one).mirror->note_turned_away(/*stream=*/1);
    };
    for (int cut_off = 0; cut_off < 20; ++cut_off, world_.run_for(10ms)) ask_everybody();
    Term known = before;
    for (const Time until = world_.now() + 10s; world_.now() < until; world_.run_for(1ms)) {
      const std::optional<Number> leader = stripe_->leader();
      if (leader && term() != known) {
        known = term();
        for (const Number one : {0, 1, 2}) host(one).process->stall_disk(disk_stall);
      }
      if (!leader || !serves(*leader)) ask_everybody();
    }
    EXPECT_GT(known, before) << "the scene was not set";
    EXPECT_LE(known, before + 3);
  }
};

TEST_F(IdleClient, IdleStripeElectsForEver) { expect_few_elections(0ms); }
TEST_F(IdleClient, IdleStripeElectsForEverOnSlowDisks) { expect_few_elections(200ms); }

TEST_F(Strain, UnevenDisksHangMirrors) {
  begin({.cache_bytes = 256 << 10});
  for (const Number number : {1, 2})
    host(number).disk.set_capacity(host(number).disk.stored_bytes() + (3 << 20));
  const Sender sender(world_, stripe_->judge(), servers(), /*pages_in_a_run=*/16);
  run_until([&] { return !sender.refusal().empty(); });
  EXPECT_THAT(sender.refusal(), HasSubstr("disk is full"));
  world_.run_for(2s);
  for (const Number number : {1, 2}) EXPECT_GT(host(number).disk.free_bytes(), 1 << 20);
}

// A peer that keeps asking whether there is room for a new page.
class RoomAsker : public Client {
 public:
  RoomAsker(World& world, Judge& judge, const std::vector<Machine>& servers)
      : Client(world, judge, kOwnMachine + 1, servers) {
    pace_ = 1ms;
    patience_ = 100ms;
    open_stream(word::Role::peer, kWriters, 1);
  }

  bool was_told_no() const { return was_told_no_; }

 private:
  void act() override {
    if (unanswered() != 0) return;
    request(word::message(word::Verb::room, AddressRange{kStripeBytes - kPageBytes, kStripeBytes}),
            [this](const Judge::Past& /*before*/, word::Reader answer) {
              const auto room = answer.take<word::RoomAnswer>();
              was_told_no_ |= room.offered < room.wanted;
            });
  }
  void on_revoked() override { throw Violation("the asker was revoked"); }

  bool was_told_no_ = false;
};

// Mirror 2 has room for its log, and none for new pages.
class OneFullDisk : public Strain {
 protected:
  void SetUp() override {
    begin();
    cut_usual_clients_off();
    host(2).disk.set_capacity(host(2).disk.stored_bytes() + (2 << 20));
    world_.run_for(1s);
  }
  void start_clients() {
    sender_.emplace(world_, stripe_->judge(), servers(), /*pages_in_a_run=*/1);
    asker_.emplace(world_, stripe_->judge(), servers());
  }
  void expect_no_refusal() {
    const std::uint64_t written = sender_->answers(), asked = asker_->answers();
    world_.run_for(4s);
    EXPECT_EQ(sender_->refusal(), "");
    EXPECT_FALSE(asker_->was_told_no());
    EXPECT_GT(sender_->answers(), written);
    EXPECT_GT(asker_->answers(), asked);
  }

  std::optional<Sender> sender_;
  std::optional<RoomAsker> asker_;
};

TEST_F(OneFullDisk, HandOverRefusesRowsForOneFullDisk) {
  stripe_->stop(0);
  stripe_->start(0);
  start_clients();
  run_until([&] { return host(0).report().standing == mirror::Standing::candidate; });
  host(1).process->stall_disk(500ms);
  expect_no_refusal();
}

TEST_F(OneFullDisk, APausedLeaderCostsNoRow) {
  start_clients();
  world_.run_for(200ms);
  const Term before = term();
  host(0).process->pause(500ms);
  expect_no_refusal();
  EXPECT_GT(term(), before);
}

TEST_F(OneFullDisk, AQuickRestartCostsNoRow) {
  start_clients();
  world_.run_for(200ms);
  stripe_->kill(1);
  world_.run_for(1s);
  stripe_->start(1);
  expect_no_refusal();
}

TEST_F(OneFullDisk, RowsAreRefusedOnceAnotherMirrorIsGivenUp) {
  start_clients();
  stripe_->kill(1);
  run_until([&] { return asker_->was_told_no() && !sender_->refusal().empty(); });
  EXPECT_THAT(sender_->refusal(), HasSubstr("disk is full"));
}

TEST_F(Strain, SmallestMirrorStaysFullForGood) {
  begin({.cache_bytes = 256 << 10});
  cut_usual_clients_off();
  host(2).disk.set_capacity(host(2).disk.stored_bytes() + (1 << 20));
  const Replica& smallest = host(2).mirror->replica();
  bool gave_up = false;
  const auto watch_until = [&](const std::function<bool()>& condition) {
    run_until([&] {
      gave_up |= !smallest.has_log();
      return condition();
    });
  };
  Sender sender(world_, stripe_->judge(), servers(), /*pages_in_a_run=*/16);
  watch_until([&] { return sender.wrote_every_page(); });
  watch_until([this, end = world_.now() + 5s] { return world_.now() > end; });
  ASSERT_TRUE(smallest.stuck());
  EXPECT_FALSE(gave_up) << "it gave up its log for what cannot fit";

  sender.discard_every_page();
  watch_until([&] { return gave_up && smallest.state() == Replica::State::intact; });
  world_.run_for(2s);
  EXPECT_FALSE(smallest.stuck());
  EXPECT_TRUE(stripe_->compare_pages());
}

// After a truncation, the leader has offered its full follower a copy. The offer is held up on its way.
class RefillOffer : public Strain {
 protected:
  void SetUp() override {
    begin({.cache_bytes = 256 << 10});
    cut_usual_clients_off();
    leave_free(1 << 20);
    sender_.emplace(world_, stripe_->judge(), servers(), /*pages_in_a_run=*/16);
    run_until([&] { return sender_->wrote_every_page() && smallest().stuck(); });
    world_.latency = 20ms;
    sender_->discard_every_page();
    // With an offer, the leader forgets what the follower has stored.
    run_until([&] { return host(0).mirror->status().numbers.lag[2] >= store(0).applied().index; });
    hold_offer(1s);
  }

  const Replica& smallest() { return host(2).mirror->replica(); }
  void leave_free(std::uint64_t bytes) { host(2).disk.set_capacity(host(2).disk.stored_bytes() + bytes); }
  void hold_offer(Duration duration) { world_.cut(host(0).machine, host(2).machine, duration); }
  void expect_refill() {
    ASSERT_TRUE(smallest().stuck() && smallest().has_log()) << "the scene was not set";
    run_until([&] { return !smallest().has_log(); });
    world_.run_for(3s);
    EXPECT_TRUE(smallest().state() == Replica::State::intact && !smallest().stuck());
    EXPECT_EQ(stripe_->leader(), 0);
    EXPECT_TRUE(stripe_->compare_pages());
  }

 private:
  std::optional<Sender> sender_;
};

// Some room comes back, as when another stripe of the file is wiped. The follower's backlog uses it up again.
TEST_F(RefillOffer, ThatWasDeclinedIsMadeAgain) {
  leave_free(512 << 10);
  run_until([&] { return !smallest().stuck(); });
  host(2).process->stall_disk(1s);
  hold_offer(0s);
  run_until([&] { return smallest().stuck(); });
  expect_refill();
}

TEST_F(RefillOffer, ThatWasLostIsMadeAgain) {
  for (int reset = 0; reset < 50; ++reset) host(2).process->reset_connection();
  world_.run_for(500ms);
  expect_refill();
}

// Mirror 1 gets no more entries, so the leader and the full one commit the truncation, and have its only
// copies.
TEST_F(Strain, RefillWipesSecondCopyOfAcknowledgedRows) {
  begin({.cache_bytes = 256 << 10});
  cut_usual_clients_off();
  host(2).disk.set_capacity(host(2).disk.stored_bytes() + (2 << 20));
  Sender sender(world_, stripe_->judge(), servers(), /*pages_in_a_run=*/16);
  run_until([&] { return sender.wrote_every_page(); });
  world_.run_for(2s);
  const Replica& smallest = host(2).mirror->replica();
  ASSERT_TRUE(smallest.stuck());

  host(1).process->stall_disk(1h);
  sender.discard_every_page();
  world_.run_for(3s);
  ASSERT_GT(host(0).mirror->replica().applied(), host(1).mirror->replica().stored().index);
  world_.latency = 20ms;  // So that the leader has a tick before a new connection's first answer.
  for (int millisecond = 0; millisecond < 5000; ++millisecond) {
    for (int reset = 0; reset < 20 && millisecond % 500 == 0; ++reset) host(2).process->reset_connection();
    world_.run_for(1ms);
    ASSERT_TRUE(smallest.has_log());
  }
}

// The leader's log is the longest, so no checkpoint of its own shows how much was committed.
TEST_F(Strain, FullLogsDeadlockAfterRestart) {
  stripe_.emplace(world_, search::Setup{}).start(0);
  const StoreOptions options = store(0).options();
  stripe_->kill(0);
  Store::create(host(0).disk = MemoryDisk(), options, 4 * kMinLogBytes);
  stripe_->start_all();
  stripe_->await_progress("at first");
  cut_usual_clients_off();
  const Position checkpointed = store(0).checkpointed();
  for (const Number number : {1, 2}) host(number).disk.set_capacity(host(number).disk.stored_bytes());
  const Sender sender(world_, stripe_->judge(), servers());
  for (int tries = 0; tries < 60 && !(store(1).congested() && store(2).congested()); ++tries)
    world_.run_for(1s);
  world_.run_for(5s);
  ASSERT_TRUE(store(1).congested() && store(2).congested());
  ASSERT_EQ(store(0).checkpointed(), checkpointed);
  for (const Number number : {0, 1, 2}) {
    stripe_->cut_power(number);
    host(number).disk.set_capacity(MemoryDisk::kUnlimited);
  }
  stripe_->start_all();
  const std::uint64_t answers = sender.answers();
  run_until([&] { return sender.answers() > answers; });
}

TEST_F(Strain, ReturningFollowerFillsMemory) {
  begin({.cache_bytes = 512 << 10});
  stripe_->kill(2);
  const std::vector<Machine> leader{host(0).machine};
  const Sender sender(world_, stripe_->judge(), leader, /*pages_in_a_run=*/16);
  run_until([&] { return sender.wrote_every_page(); });
  const Index end = host(0).mirror->replica().applied();
  stripe_->start(2);
  world_.disk_time = 20ms;
  bool had_twice_its_share = false;
  run_until([&] {
    had_twice_its_share |= store(2).congested();
    return host(2).mirror->replica().applied() >= end;
  });
  EXPECT_FALSE(had_twice_its_share);
}

// The manual asks for 1 GiB. A leader whose follower is down can reach all of these limits at once.
TEST(MirrorMemory, MirrorOutgrowsItsGigabyte) {
  const std::size_t pages = StoreOptions{}.cache_bytes / kPageBytes;
  const std::size_t in_pages = (pages + PageBudget{pages, pages}.unchanged_beside(pages)) * kPageBytes;
  const std::size_t limits = in_pages + FrontEnd::kMaxVolatileBytes + FrontEnd::kMaxBufferedBytesOfASteward +
                             mirror::Tuning{}.tail_bytes;
  EXPECT_LE(limits, 1U << 30);
  // A real leader and its steward were measured to take this much beyond those limits.
  static const std::size_t in_all = limits + (319 << 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(in_all, 1U << 30), "in_all");
}

// Mirror 2 is being filled with a stripe that is six times its cache, and its disk has stalled.
class SlowRefill : public Strain {
 protected:
  static constexpr std::size_t kCacheBytes = 512 << 10;

  void SetUp() override {
    search::Setup setup{.cache_bytes = kCacheBytes};
    setup.tuning.copy_part_bytes = setup.tuning.copy_window_bytes = kCacheBytes / 64;
    begin(setup);
    cut_usual_clients_off();
    leader_ = {host(0).machine};
    sender_.emplace(world_, stripe_->judge(), leader_, /*pages_in_a_run=*/16);
    run_until([&] { return sender_->wrote_every_page(); });
    restart_empty(2);
    host(2).process->stall_disk(1s);  // Until its links are settled, since a new one starts a copy again.
    run_until([&] { return replica(2).copied_bytes() > 0; });
    host(2).process->stall_disk(1h);
    world_.run_for(1s);
  }

  void TearDown() override {
    host(2).process->stall_disk(0s);
    run_until([&] { return all_whole(); });
    run_until([&] { return stripe_->compare_pages(); });
  }

  const Replica& replica(Number number) { return host(number).mirror->replica(); }

  std::vector<Machine> leader_;
  std::optional<Sender> sender_, steady_;
};

TEST_F(SlowRefill, HoldsPagesBackAndGoesOnTakingEntries) {
  EXPECT_FALSE(store(2).memory_is_full());
  steady_.emplace(world_, stripe_->judge(), leader_);
  const Index goal = replica(0).applied() + 20;
  run_until([&] { return store(2).applied().index >= goal; });
}

TEST_F(SlowRefill, AppliesNoMoreEntriesThanItsMemoryHolds) {
  sender_->write_every_page_again();
  run_until([&] { return sender_->wrote_every_page(); });
  EXPECT_TRUE(store(2).memory_is_full());
  EXPECT_FALSE(store(2).congested());
}

}  // namespace
}  // namespace fablock::detail::server::search
