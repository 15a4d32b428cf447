// A call takes its place when it is made.
#include "submit/calls.hpp"
#include "submit/place_keeper.hpp"
#include "tests/submit/table_of_four.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Order : public testing::Test {
 protected:
  // Leaves room in the queue for small rows only.
  Column crowd() {
    Column wide = ann.column("wide", 6 << 20);
    blocker.emplace(bob.column("wide").domain().lock().value());
    wide.submit(bytes(large)).value();
    return wide;
  }
  void block(std::string_view name) { blocker.emplace(bob.column(name).domain().lock().value()); }
  void unblock() {
    scene.world.run_for(1ms);
    blocker.reset();
  }
  static std::vector<std::size_t> sizes(const Column& column) {
    std::vector<std::size_t> all;
    for (const std::string& row : rows_unlocked(column)) all.push_back(row.size());
    return all;
  }

  Scene scene{1, {.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 20ms}};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  std::optional<Guard> blocker;
  const std::string large = pattern(kMaxQueuedBytesPerColumn / 2);
};

TEST_F(Order, AppendAllOvertakesSubmit) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  block("x");
  both[0].submit(bytes("submitted")).value();
  auto appended = ann.process.async([&] { return append_all(both, bytes("appended")); });
  unblock();
  EXPECT_TRUE(appended.get());
  EXPECT_THAT(rows_unlocked(both[0]), ElementsAre("submitted", "appended"));
}

// The second append is in no lock's queue until the first has given up.
TEST_F(Order, AppendAllPassesWaitingAppend) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  block("x");
  auto impatient = ann.process.async([&] { return both[0].append(bytes("never"), 300ms); });
  scene.world.run_for(100ms);
  auto first = ann.process.async([&] { return both[0].append(bytes("first")); });
  scene.world.run_for(100ms);
  auto second = ann.process.async([&] { return append_all(both, bytes("second")); });
  EXPECT_TRUE(impatient.get().is(Errc::timeout));
  unblock();
  EXPECT_TRUE(first.get());
  EXPECT_TRUE(second.get());
  EXPECT_THAT(rows_unlocked(both[0]), ElementsAre("first", "second"));
}

TEST_F(Order, AppendAllPassesAppendAtASignal) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  block("x");
  bool signalled = false;
  auto first = ann.process.async([&] {
    const detail::PlaceKeeper::GoOn go_on = [](const detail::PlaceKeeper::Wait& wait) {
      const detail::Interruption no_more([] { return false; });
      return wait();
    };
    const detail::Interruption signal([&] { return signalled; });
    const detail::PlaceKeeper keeper(detail::Access::peer(ann.table).platform(), go_on);
    return both[0].append(bytes("first"), 10s);
  });
  scene.world.run_for(100ms);
  auto second = ann.process.async([&] { return append_all(both, bytes("second")); });
  scene.world.run_for(100ms);
  signalled = true;
  scene.world.run_for(200ms);
  unblock();
  EXPECT_TRUE(first.get());
  EXPECT_TRUE(second.get());
  EXPECT_THAT(rows_unlocked(both[0]), ElementsAre("first", "second"));
}

TEST_F(Order, AppendAllKeepsItsDeadlineBehindASubmission) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  block("x");
  both[0].submit(bytes("submitted")).value();
  const Receipt late = append_all(both, bytes("appended"), 1ms);
  EXPECT_TRUE(late.is(Errc::timeout));
  EXPECT_EQ(late.outcome, Outcome::not_committed);
  unblock();
  flush(ann.table).value();
  EXPECT_THAT(rows_unlocked(both[1]), IsEmpty());
}

TEST_F(Order, TimedOutAppendsStarveSubmission) {
  const Column column = ann.column("x");
  bool landed = false;
  const auto hold_in_turns = [&](Peer& peer) {
    return peer.process.async([&, domain = peer.column("x").domain()] {
      while (!landed) {
        const Guard held = domain.lock().value();
        peer.process.sleep_for(20ms);
      }
    });
  };
  std::array lockers{hold_in_turns(bob), hold_in_turns(scene.join())};
  scene.world.run_for(50ms);
  const Submission row = column.submit(bytes("submitted")).value();
  for (int tries = 0; tries < 20 && !row.done(); ++tries) std::ignore = column.append(bytes("late"), 30ms);
  EXPECT_TRUE(row.done());
  landed = true;
  for (auto& locker : lockers) locker.get();
}

TEST_F(Order, AWaitForItsOwnLockIsRefusedThroughAChainOfRows) {
  const std::vector<Column> all = ann.columns({"a", "b", "c"});
  const std::array rows{bytes("one"), bytes("two")};
  Guard held = all[0].domain().lock().value();
  held.pin();
  submit_all(std::span(all).first(2), rows).value();
  submit_all(std::span(all).last(2), rows).value();
  const Submission last = all[2].submit(bytes("last")).value();
  EXPECT_TRUE(last.wait(1s).is(Errc::invalid_argument));
  held.unlock().value();
  EXPECT_TRUE(last.wait());
}

TEST_F(Order, SubmitRefusedForOthersFullQueue) {
  const Column mine = ann.column("mine");
  block("other");
  ann.column("other").submit(bytes(std::string(kMaxQueuedBytes, 'x'))).value();
  Guard held = mine.domain().lock().value();
  held.pin();
  EXPECT_TRUE(mine.submit(bytes("small"), {.room = 1ms}).is(Errc::timeout));
  unblock();
  EXPECT_TRUE(mine.submit(bytes("small"), {.room = 10s}));
}

TEST_F(Order, JointRowDeadlocksOtherOrder) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const std::array joint{bytes("joint"), bytes("joint")};
  Guard held = both[1].domain().lock().value();
  ann.process.async([&] { submit_all(both, joint).value(); }).get();
  for (int row = 0; row < 20; ++row) {
    scene.world.run_for(300ms);
    for (int twice = 0; twice < 2; ++twice) {
      Guard other = both[0].domain().lock(2s).value();
      EXPECT_TRUE(append(other, bytes("a")));
    }
  }
  EXPECT_TRUE(both[0].append(bytes("a"), 4s).is(Errc::busy));
  held.unlock().value();
  flush(ann.table).value();
  EXPECT_EQ(rows_unlocked(both[0]).back(), "joint");
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("joint"));
}

TEST_F(Order, ARowForSeveralColumnsGetsPastLockersThatNeverRest) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  bool landed = false;
  const auto hold_in_turns = [&](Peer& peer, const char* name) {
    return peer.process.async([&, domain = peer.column(name).domain()] {
      while (!landed) {
        const Guard held = domain.lock().value();
        peer.process.sleep_for(400ms);
      }
    });
  };
  std::array lockers{hold_in_turns(ann, "x"), hold_in_turns(bob, "y"), hold_in_turns(scene.join(), "y")};
  scene.world.run_for(100ms);
  EXPECT_TRUE(submit_all(both, std::array{bytes("x"), bytes("y")})->wait(20s));
  landed = true;
  for (auto& locker : lockers) locker.get();
}

TEST_F(Order, BoundAppendPassesEarlierSubmission) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const std::array others{bytes("other's"), bytes("other's")};
  Guard held = both[0].domain().lock().value();
  ann.process.async([&] { submit_all(both, others).value(); }).get();
  for (const bool pinned : {false, true}) {
    if (pinned) held.pin();
    const auto began = scene.world.now();
    EXPECT_TRUE(both[1].append(bytes("first")).is(Errc::busy));
    EXPECT_TRUE(append_all(std::span(both).last(1), bytes("first")).is(Errc::busy));
    EXPECT_EQ(scene.world.now() - began < 1ms, pinned);
  }
  held.unlock().value();
  EXPECT_TRUE(both[1].append(bytes("later")));
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("other's", "later"));
}

TEST_F(Order, AnAppendUnderAnUnrelatedGuardWaitsBehindARowForSeveralColumns) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const Guard leader = ann.table.domain("leader")->lock().value();
  block("x");
  ann.process.async([&] { submit_all(both, std::array{bytes("joint"), bytes("joint")}).value(); }).get();
  auto appended = ann.process.async([&] { return both[1].append(bytes("later")); });
  scene.world.run_for(1s);
  unblock();
  EXPECT_TRUE(appended.get());
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("joint", "later"));
}

TEST_F(Order, AppendAllUnderAGuardKeepsItsDeadlineBehindARowForSeveralColumns) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const std::array others{bytes("other's"), bytes("other's")};
  Guard held = both[0].domain().lock().value();
  ann.process.async([&] { submit_all(both, others).value(); }).get();

  both[1].submit(bytes("own")).value();
  EXPECT_TRUE(append_all(std::span(both).last(1), bytes("early"), 1ms).is(Errc::timeout));
  held.unlock().value();
  flush(ann.table).value();
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("other's", "own"));
}

TEST_F(Order, LargeSubmitStarves) {
  const Column wide = crowd();
  auto waiting = ann.process.async([&] { return wide.submit(bytes(large)); });
  scene.world.run_for(1ms);
  wide.submit(bytes("later")).value();
  EXPECT_FALSE(waiting.done());
  unblock();
  EXPECT_TRUE(waiting.get());
  flush(ann.table).value();
  EXPECT_THAT(sizes(wide), ElementsAre(large.size(), large.size(), 5));
}

TEST_F(Order, ASubmitThatFindsNoRoomLeavesNoTrace) {
  const Column wide = crowd();
  const Receipts receipts(ann.table);
  EXPECT_TRUE(wide.submit(bytes(large), {.room = 1ms, .receipts = &receipts}).is(Errc::timeout));
  unblock();
  EXPECT_TRUE(flush(ann.table));
  std::vector<TaggedReceipt> taken;
  EXPECT_EQ(receipts.take(taken).value(), 0U);
  EXPECT_THAT(sizes(wide), ElementsAre(large.size()));
}

TEST_F(Order, ASubmitInTwoStepsHasItsPlaceAfterTheFirst) {
  const Column wide = crowd();
  const std::array row{bytes(large)};
  const Submission kept = detail::place_rows(wide, row).value();
  const Submission dropped = detail::place_rows(wide, row).value();
  wide.submit(bytes("later")).value();
  EXPECT_FALSE(detail::has_room(kept));
  EXPECT_TRUE(detail::wait_for_room(dropped, 0s).is(Errc::timeout));
  unblock();
  EXPECT_TRUE(detail::wait_for_room(kept, 1s));
  EXPECT_TRUE(flush(ann.table));
  EXPECT_THAT(sizes(wide), ElementsAre(large.size(), large.size(), 5));
}

TEST_F(Order, AppendPassedMoreThanNTimes) {
  const Column column = ann.column("x");
  bool appended = false;
  for (Peer* rival : {&bob, &scene.join()}) {
    rival->process.spawn("rival", [&, rival, domain = rival->column("x").domain()] {
      while (!appended) {
        Guard guard = domain.lock().value();
        rival->process.sleep_for(1ms);
        Draft(guard, bytes("rival")).commit_and_unlock().value();
      }
    });
  }
  scene.world.run_for(5500us);
  for (int round = 0; round < 5; ++round) {
    const Position before = column.bounds()->tail;
    EXPECT_LE(column.append(bytes("mine")).position - before, 3U);
  }
  appended = true;
  scene.world.run_for(10ms);
}

constexpr int kLockers = 4, kPeers = kLockers + 2;

// A submitter and lockers take turns at the column, and the submitter sits in the seat before the append's.
// If the append leaves the queue, it then loses its core for a while.
int most_grants_past_an_append(detail::Duration hold) {
  Scene scene(1, {.peers = kPeers, .domains = 4, .size = 64 << 20, .dead_after = 2s});
  std::array<const Peer*, kPeers> by_seat{};
  for (int joined = 0; joined < kPeers; ++joined) {
    const Peer& peer = scene.join();
    by_seat.at(peer.table.identity().seat) = &peer;
  }
  const Peer &submitter = *by_seat[kLockers], &appender = *by_seat[kLockers + 1];
  const Column column = appender.column("x");
  bool ended = false;
  int grants = 0;
  std::vector<sim::Task<void>> rivals;
  rivals.push_back(submitter.process.async([&] {
    const Column own = submitter.column("x");
    while (!ended) {
      own.submit(bytes("rival"))->wait()->value();
      submitter.process.sleep_for(1ms);
    }
  }));
  for (const Peer* peer : std::span(by_seat).first(kLockers)) {
    rivals.push_back(peer->process.async([&, peer] {
      const Domain domain = peer->table.find("x").value();
      while (!ended) {
        const Guard guard = domain.lock().value();
        ++grants;
        peer->process.sleep_for(hold);
      }
    }));
  }
  scene.world.on_mark([&](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (&process == &submitter.process && branch == "submit.granted") ++grants;
    if (&process == &appender.process && branch == "lock.left_queue") process.sleep_for(1ms);
  });
  int most_grants = 0;
  for (int call = 0; call < 8; ++call) {
    scene.world.run_for(call * hold * 7 / 12);
    grants = 0;
    column.append(bytes("mine")).value();
    most_grants = std::max(most_grants, grants);
  }
  ended = true;
  for (auto& rival : rivals) rival.get();
  return most_grants;
}

TEST(LeavingTheQueue, AppendThatIsNotServedIsPassedMoreThanNTimes) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  EXPECT_LE(most_grants_past_an_append(120ms), kPeers);
  EXPECT_LE(most_grants_past_an_append(30ms), kPeers);
}

TEST(LeavingTheQueue, AppendAmongShortHoldsIsPassedMoreThanNTimes) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  EXPECT_LE(most_grants_past_an_append(500us), kPeers);
}

TEST_F(Order, AnAppendUnderAGuardGivesUpBehindItsOwnRowForSeveralColumns) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const Guard leader = ann.table.domain("leader")->lock().value();
  block("x");
  submit_all(both, std::array{bytes("joint"), bytes("joint")}).value();
  EXPECT_TRUE(both[1].append(bytes("later")).is(Errc::busy));
  unblock();
  EXPECT_TRUE(both[1].append(bytes("later")));
  EXPECT_THAT(rows_unlocked(both[1]), ElementsAre("joint", "later"));
}

TEST_F(Order, CancelledRowStrandsTheNext) {
  const std::vector<Column> both = ann.columns({"x", "y"});
  const std::array rows{bytes("tied"), bytes("tied")};
  block("x");
  both[0].submit(bytes("first")).value();
  scene.world.run_for(1s);  // By now it waits in the lock's queue, and no task looks for other work.
  Guard leader = ann.table.domain("leader")->lock().value();
  submit_all(std::array{both[0].under(leader), both[1]}, rows).value();
  both[1].submit(bytes("next")).value();
  leader.unlock().value();
  scene.world.run_for(100ms);
  EXPECT_THAT(rows_unlocked(bob.column("y")), ElementsAre("next"));
}

}  // namespace
}  // namespace fablock::test
