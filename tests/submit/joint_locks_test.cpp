// How a row for several columns gets their locks among peers that nest them.
#include "tests/submit/table_of_four.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

TEST(JointLocks, SubmitAllStillDeadlocksIfFirstColumnIsBusy) {
  Scene scene{1, {.peers = 8, .domains = 8, .size = 16 << 20, .dead_after = 200ms}};
  const std::vector<Column> both = scene.join().columns({"x", "y"});
  bool ended = false;
  detail::Duration longest_wait{};
  const auto hold_in_turns = [&](bool inside_y) {
    Peer& peer = scene.join();
    return peer.process.async([&, inside_y, own = peer.columns({"x", "y"})] {
      while (!ended) {
        const Guard outer = inside_y ? own[1].domain().lock().value() : Guard();
        if (inside_y) peer.process.sleep_for(20ms);
        const auto began = scene.world.now();
        const Guard held = own[0].domain().lock().value();
        longest_wait = std::max(longest_wait, scene.world.now() - began);
        peer.process.sleep_for(10ms);
      }
    });
  };
  std::array lockers{hold_in_turns(true), hold_in_turns(true), hold_in_turns(false), hold_in_turns(false)};
  scene.world.run_for(100ms);
  const Submission row = submit_all(both, std::array{bytes("x"), bytes("y")}).value();
  const Result<Receipt> receipt = row.wait(2s);
  EXPECT_TRUE(receipt && *receipt);
  EXPECT_LT(longest_wait, 500ms);
  ended = true;
  for (auto& locker : lockers) locker.get();
}

// Two lockers hold the second column in turn, and a third keeps locking both.
class LockAllBesideARow {
 public:
  enum Lockers { kPeers, kThreads };

  LockAllBesideARow(const sim::WorldOptions& options, detail::Duration hold, Lockers lockers = kPeers)
      : world(options) {
    world.format({.peers = 4, .domains = 4, .size = 8 << 20, .dead_after = 10s});
    both_ = join().columns({"a", "b"});
    const Peer* peer = nullptr;
    for (const bool wants_both : {false, false, true}) {
      if (peer == nullptr || lockers == kPeers) peer = &join();
      tasks_.push_back(peer->process.async([=, this] {
        std::vector<Domain> wanted{peer->table.find("b").value()};
        if (wants_both) wanted.push_back(peer->table.find("a").value());
        while (!ended) {
          const std::vector<Guard> guards = lock_all(wanted).value();
          idle_ += world.now() - std::min(released_at_, world.now());
          peer->process.sleep_for(wants_both ? 20ms : hold);
          released_at_ = world.now();
          ++grants;
        }
      }));
    }
    world.run_for(100ms);
  }
  LockAllBesideARow(const LockAllBesideARow&) = delete;
  ~LockAllBesideARow() {
    ended = true;
    for (auto& task : tasks_) task.get(100s);
  }

  Submission submit() { return submit_all(both_, std::array{bytes("x"), bytes("y")}).value(); }
  // For how long none of the lockers has been inside.
  detail::Duration idle() const { return idle_; }

  sim::World world;
  bool ended = false;
  int grants = 0;

 private:
  const Peer& join() {
    sim::Process& process = world.start_process(peers_.size() / 2);
    return peers_.emplace_back(Peer{process, process.open().value()});
  }

  std::deque<Peer> peers_;
  std::vector<Column> both_;
  detail::Time released_at_ = detail::kNever;
  detail::Duration idle_{};
  std::vector<sim::Task<void>> tasks_;
};

void expect_the_row_to_wait_its_turn(const sim::WorldOptions& options, detail::Duration hold) {
  LockAllBesideARow lockers(options, hold);
  EXPECT_TRUE(lockers.submit().wait(60 * hold).value());
  // A round of three for each lock in two tries, and one between those.
  EXPECT_LE(lockers.grants, 15);
  EXPECT_LT(lockers.idle(), 250ms);
}

TEST(JointLocks, SubmitAllDeadlocksLockAll) {
  expect_the_row_to_wait_its_turn({.seed = 1}, 500ms);
  expect_the_row_to_wait_its_turn({.servers = {{}}}, 500ms);
}

TEST(JointLocks, SubmitAllNeverLandsBesideLockAllAndLongHolds) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  expect_the_row_to_wait_its_turn({.seed = 1}, 12s);
}

// A slot speaks for a whole peer, so the holder of the second column seems to want the first.
TEST(JointLocks, SubmitAllStallsThreadsOfOnePeer) {
  LockAllBesideARow lockers({.seed = 1}, 500ms, LockAllBesideARow::kThreads);
  EXPECT_TRUE(lockers.submit().wait(30s).value());
  expect_late(lockers.idle(), 250ms, 5s);
}

// The task has seen a peer lock both columns in order, and waits its turn. Then a holder does the reverse.
void expect_a_patient_row_to_give_way(bool holder_is_submitter) {
  Scene scene(1, {.peers = 4, .domains = 4, .size = 8 << 20, .dead_after = 10s});
  const Peer& submitter = scene.join();
  const std::vector<Column> both = submitter.columns({"a", "b"});
  const Peer& in_order = scene.join();
  const Peer& holder = holder_is_submitter ? submitter : scene.join();
  const Domain a = in_order.column("a").domain(), b = in_order.column("b").domain();
  Guard first_hold = scene.join().column("b").domain().lock().value();
  const auto row = submit_all(both, std::array{bytes("x"), bytes("y")}).value();
  scene.world.run_for(4s);
  Guard in_the_way = a.lock().value();
  // The task gets its turn first, whichever seats the two have, and finds the other waiting when it wakes.
  submitter.process.pause();
  first_hold.unlock().value();
  auto nested = in_order.process.async([&] { return b.lock().value(); });
  scene.world.run_for(10ms);
  submitter.process.resume();
  nested.get().unlock().value();
  Guard second_hold = holder.column("b").domain().lock().value();
  in_the_way.unlock().value();
  scene.world.run_for(2s);
  ASSERT_FALSE(row.done());
  ASSERT_TRUE(a.try_lock().is(Errc::busy));
  EXPECT_TRUE(holder.column("a").domain().lock(250ms));
  second_hold.unlock().value();
  EXPECT_TRUE(row.wait(1s).value());
}

TEST(JointLocks, ARowThatWaitsItsTurnGivesWayToTheHolderInItsWay) {
  expect_a_patient_row_to_give_way(/*holder_is_submitter=*/false);
  expect_a_patient_row_to_give_way(/*holder_is_submitter=*/true);
}

// The first column is held just as the second changes hands, so the task's try for it fails.
TEST(JointLocks, SubmitAllDeadlocksGuardAgain) {
  Scene scene(1, {.peers = 4, .domains = 4, .size = 8 << 20, .dead_after = 10s});
  const Peer& submitter = scene.join();
  const std::array both{submitter.column("a"), submitter.column("b")};
  const Peer& holder = scene.join();
  const Peer& third = scene.join();
  Guard first_hold = holder.column("b").domain().lock().value();
  const auto row = submit_all(both, std::array{bytes("x"), bytes("y")}).value();
  scene.world.run_for(4s);
  Guard in_the_way = third.column("a").domain().lock().value();
  first_hold.unlock().value();
  scene.world.run_for(100ms);
  Guard second_hold = holder.column("b").domain().lock().value();
  in_the_way.unlock().value();
  scene.world.run_for(20ms);
  ASSERT_FALSE(row.done());
  const auto began = scene.world.now();
  EXPECT_TRUE(holder.column("a").append(bytes("done")));
  EXPECT_LT(scene.world.now() - began, 250ms);
  second_hold.unlock().value();
  EXPECT_TRUE(row.wait(1s).value());
}

}  // namespace
}  // namespace fablock::test
