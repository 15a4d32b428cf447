// A crowd's rows go to the steward that stands by, and stay with it while others have their column.
#include "fablock/submit.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

class CrowdOfSenders : public testing::Test {
 protected:
  static constexpr std::uint32_t kSenders = 32, kPeers = kSenders + 5;

  CrowdOfSenders() {
    scene.start_steward();
    world.on_mark([this](sim::Process& process, std::string_view branch, std::uint64_t) {
      if (branch == "lock.announced") queued.insert(&process);
      if (branch == "submit.granted") ++grants_for_rows;
    });
  }

  void join(std::uint32_t count) {
    while (senders.size() < count) {
      sim::Process& process = world.start_process();
      senders.push_back({process, Column(process.open()->find("hot").value())});
    }
    world.run_for(1s);  // They learn of each other.
  }

  // Each sender has one row on its way at a time, and every fourth waits for it in append().
  void start_sending() {
    join(kSenders);
    for (std::uint32_t number = 0; number < kSenders; ++number) {
      Sender& sender = senders[number];
      tasks.push_back(sender.process.async([this, &sender, appends = number % 4 == 0] {
        for (; running; sender.process.sleep_for(1ms * world.random(10))) {
          const std::string row = detail::text(sender.process.number(), ":", sender.sent++);
          const Time began = world.now();
          const int grants_before = grants_for_rows + grants_to_lockers;
          EXPECT_TRUE(appends ? sender.column.append(bytes(row))
                              : sender.column.submit(bytes(row))->wait().value());
          longest = std::max(longest, world.now() - began);
          if (appends)
            most_passed = std::max(most_passed, grants_for_rows + grants_to_lockers - grants_before);
        }
      }));
    }
    world.run_for(200ms);
  }

  void start_locking(Duration hold, Duration gap) {
    sim::Process& process = world.start_process();
    tasks.push_back(process.async([this, &process, hold, gap] {
      for (const Domain domain = process.open()->find("hot").value(); running; process.sleep_for(gap)) {
        const Guard guard = domain.lock().value();
        ++grants_to_lockers;
        process.sleep_for(hold);
      }
    }));
  }

  // Each fails the test if a row lands while it is inside.
  void start_reading(Duration hold, Duration gap) {
    sim::Process& process = world.start_process();
    tasks.push_back(process.async([this, &process, hold, gap] {
      for (const Domain domain = process.open()->find("hot").value(); running; process.sleep_for(gap)) {
        const Guard guard = domain.lock_shared().value();
        const Position tail = tail_of(scene.record(hot).cargo);
        ++grants_to_lockers;
        process.sleep_for(hold);
        EXPECT_EQ(tail_of(scene.record(hot).cargo), tail);
      }
    }));
  }

  void expect_each_row_once_and_in_order() {
    running = false;
    for (sim::Task<void>& task : tasks) task.get(60s);
    std::map<std::uint32_t, std::uint32_t> found;
    for (const std::string& row : scene.rows("hot")) {
      const auto process = static_cast<std::uint32_t>(std::stoul(row));
      ASSERT_EQ(row, detail::text(process, ":", found[process]++));
    }
    for (const Sender& sender : senders) EXPECT_EQ(found[sender.process.number()], sender.sent);
  }

  struct Sender {
    sim::Process& process;
    Column column;
    std::uint32_t sent = 0;
  };

  int grants_for_rows = 0, grants_to_lockers = 0, most_passed = 0;
  std::set<const sim::Process*> queued;
  Duration longest{};
  bool running = true;
  StewardScene scene{{.servers = {{.round_trip = 2ms, .sync_time = 1ms, .has_steward = true}}},
                     {.peers = kPeers, .domains = 4, .size = 1 << 30, .dead_after = 2s}};
  sim::World& world = scene.world;
  const detail::DomainEntry hot = scene.column("hot", 16 << 20);
  std::deque<Sender> senders;
  std::vector<sim::Task<void>> tasks;
};

TEST_F(CrowdOfSenders, AWriterAmongFewTakesTheLock) {
  join(4);
  senders[0].column.append(bytes("row")).value();
  EXPECT_EQ(grants_for_rows, 1);
}

TEST_F(CrowdOfSenders, ReadersThatLeaveNoGapOnlyDelayRows) {
  start_sending();
  for (const Duration hold : {5ms, 7ms, 11ms}) start_reading(hold, {});
  world.run_for(3s);
  expect_each_row_once_and_in_order();
  EXPECT_GT(grants_to_lockers, 50);
  EXPECT_EQ(grants_for_rows, 0);
  EXPECT_LE(most_passed, kSenders);
  EXPECT_LT(longest, 500ms);
}

TEST_F(CrowdOfSenders, ReadersBesideLockersOnlyDelayRows) {
  start_sending();
  for (const Duration hold : {5ms, 7ms}) start_reading(hold, {}), start_locking(hold, {});
  world.run_for(3s);
  expect_each_row_once_and_in_order();
  EXPECT_GT(grants_to_lockers, 50);
  EXPECT_LT(grants_for_rows, 8);
  EXPECT_LT(longest, 1s);
}

TEST_F(CrowdOfSenders, FewSendersQueueBehindALongReader) {
  start_sending();
  start_reading(3s, 1s);
  world.run_for(3500ms);
  expect_each_row_once_and_in_order();
  EXPECT_LE(queued.size(), 8U);
  EXPECT_LT(longest, 3300ms);
}

TEST_F(CrowdOfSenders, EvenTheFirstRowsTakeNoLock) {
  start_sending();
  expect_each_row_once_and_in_order();
  EXPECT_EQ(grants_for_rows, 0);
  EXPECT_LT(longest, 100ms);
}

TEST_F(CrowdOfSenders, APeerThatMakesReceiptsIsReadyForItsFirstRow) {
  join(kSenders);
  senders[0].column.append(bytes("row")).value();
  const auto time_a_first_row = [&](bool makes_receipts) {
    const Table table = world.start_process().open().value();
    const Column column(table.find("hot").value());
    if (makes_receipts) std::ignore = Receipts(table);
    world.run_for(100ms);
    const Time began = world.now();
    column.submit(bytes("row"))->wait()->value();
    return world.now() - began;
  };
  const Duration cold = time_a_first_row(false);
  EXPECT_LT(time_a_first_row(true), cold - 4ms);
}

TEST_F(CrowdOfSenders, RowsAndAppendsWaitForTheOfficeThroughAHold) {
  start_sending();
  {
    const Guard guard = scene.owner.table.find("hot")->lock().value();
    world.run_for(200ms);
  }
  world.run_for(200ms);
  expect_each_row_once_and_in_order();
  EXPECT_EQ(grants_for_rows, 0);
  EXPECT_LT(longest, 350ms);
}

TEST_F(CrowdOfSenders, OneSenderGoesToALockThatStandsStill) {
  start_sending();
  {
    const Guard guard = scene.owner.table.find("hot")->lock().value();
    queued.clear();
    world.run_for(450ms);
  }
  world.run_for(200ms);
  expect_each_row_once_and_in_order();
  EXPECT_EQ(queued.size(), 1U);
  EXPECT_LE(grants_for_rows, 1);
}

TEST_F(CrowdOfSenders, TheOfficeComesBackToAColumnThatIsLockedOften) {
  start_sending();
  start_locking(5ms, 50ms);
  world.run_for(1s);
  expect_each_row_once_and_in_order();
  EXPECT_GE(grants_to_lockers, 6);
  EXPECT_EQ(grants_for_rows, 0);
  EXPECT_LT(longest, 200ms);
}

TEST_F(CrowdOfSenders, LockersThatLeaveNoGapDelayRows) {
  start_sending();
  for (int locker = 0; locker < 3; ++locker) start_locking(2ms, 0ms);
  world.run_for(3s);
  expect_each_row_once_and_in_order();
  EXPECT_LT(longest, 250ms);
  EXPECT_EQ(grants_for_rows, 0);
  EXPECT_LE(most_passed, kPeers);
}

TEST_F(CrowdOfSenders, AShortHoldBouncesNoRow) {
  start_sending();
  const std::uint64_t before = scene.stewards.front().counts().bounces;
  start_locking(5ms, 50ms);
  world.run_for(500ms);
  expect_each_row_once_and_in_order();
  EXPECT_GE(grants_to_lockers, 5);
  EXPECT_EQ(scene.stewards.front().counts().bounces, before);
}

// Its unlock waits for the rows that its process has sent meanwhile.
TEST_F(CrowdOfSenders, ABorrowersOwnRowsDoNotWaitForItsLoan) {
  start_sending();
  Duration longest_hold{};
  senders[1]
      .process
      .async([&] {
        for (int hold = 0; hold < 8; ++hold, senders[1].process.sleep_for(100ms)) {
          Guard guard = senders[1].column.domain().lock().value();
          const Time granted = world.now();
          senders[1].process.sleep_for(12ms);
          guard.unlock().value();
          longest_hold = std::max(longest_hold, world.now() - granted);
        }
      })
      .get(10s);
  expect_each_row_once_and_in_order();
  EXPECT_LT(longest_hold, 30ms);
}

TEST_F(CrowdOfSenders, FortyHoldsASecondKeepLockersAndAppendsWithinHalfASecond) {
  start_sending();
  Duration longest_lock{};
  for (int locker = 0; locker < 4; ++locker) {
    sim::Process& process = world.start_process();
    tasks.push_back(process.async([&] {
      const Domain domain = process.open()->find("hot").value();
      for (Time due = world.now(); running; due += 1ms * world.random(200)) {
        process.sleep_for(std::max<Duration>(due - world.now(), 0ms));
        const Guard guard = domain.lock().value();
        longest_lock = std::max(longest_lock, world.now() - due);
        ++grants_to_lockers;
        process.sleep_for(5ms);
      }
    }));
  }
  world.run_for(2s);
  expect_each_row_once_and_in_order();
  EXPECT_GE(grants_to_lockers, 60);
  EXPECT_LT(longest_lock, 500ms);
  EXPECT_LT(longest, 500ms);
}

TEST_F(CrowdOfSenders, AnAppendThatRunsOutOfTimeDoesNotQueueForTheLock) {
  start_sending();
  start_locking(220ms, 1s);
  world.run_until([&] { return grants_to_lockers != 0; }, 1s);
  queued.clear();
  Sender& sender = senders[1];
  const Receipt late =
      sender.process.async([&] { return sender.column.append(bytes("late"), 180ms); }).get(1s);
  EXPECT_TRUE(late.is(Errc::timeout));
  EXPECT_EQ(late.outcome, Outcome::not_committed);
  expect_each_row_once_and_in_order();
  EXPECT_EQ(queued.size(), 0);
}

// The rows bounce until their sender sends only a short run.
TEST_F(CrowdOfSenders, ASendersBacklogGoesInOneTurn) {
  start_sending();
  join(kSenders + 1);
  for (int locker = 0; locker < 2; ++locker) start_locking(200ms, 0ms);
  world.run_until([&] { return grants_to_lockers != 0; }, 1s);
  Sender& sender = senders.back();
  sender.process
      .async([&] {
        const auto submit = [&] {
          return sender.column.submit(bytes(detail::text(sender.process.number(), ":", sender.sent++)))
              .value();
        };
        const Submission first = submit();
        while (sender.sent < 1000) submit();
        const Submission last = submit();
        const auto turn = first.wait()->epoch;
        EXPECT_EQ(last.wait()->epoch, turn);
      })
      .get(10s);
  expect_each_row_once_and_in_order();
}

TEST_F(CrowdOfSenders, OneSenderRepairsAColumnForAll) {
  start_sending();
  sim::Process& dying = world.start_process();
  const Guard guard = dying.open()->find("hot")->lock().value();
  dying.kill();
  dying.revoke();
  world.run_for(500ms);
  EXPECT_TRUE(scene.record(hot).delegated());
  expect_each_row_once_and_in_order();
  EXPECT_EQ(grants_for_rows, 1);
}

}  // namespace
}  // namespace fablock::test
