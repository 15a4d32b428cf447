// Dropped rows leave no trace, and several columns drop theirs together.
#include "catalogue/column_lines.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

bool holds_secret(Scene& scene, const detail::Extent& extent) {
  std::string all(extent.size, '\0');
  scene.world.memory().load(extent.address, std::as_writable_bytes(std::span(all)));
  return all.find("secret") != std::string::npos;
}

bool is_erasing(Scene& scene) {
  const detail::DomainEntry entry = find_domain(scene.world.memory(), scene.world.layout(), "a").value();
  const detail::Line line = read_line(scene.world.memory(), head_line(scene.world.layout(), entry.index));
  return decode_head_line(scene.world.layout(), entry, line).erasing;
}

TEST(Erasing, ATruncationWipesWhatItDropsAndNothingElse) {
  Scene scene;
  const Column column = scene.join().column("x", 3 * kPage);
  for (std::uint64_t round = 0; round < 40; ++round) {
    column.append(bytes("secret" + pattern(round * 97))).value();
    const std::string kept = pattern(round * 61, round);
    const Position position = column.append(bytes(kept)).position;
    Guard guard = column.domain().lock().value();
    Draft draft(guard, bytes("drafted"));
    if (round % 2 == 0) draft.commit().value();
    truncate(guard, position).value();
    draft.commit_and_unlock().value();
    EXPECT_FALSE(holds_secret(scene, scene.entry("x").extent));
    EXPECT_THAT(rows_unlocked(column), ElementsAre(kept, "drafted"));
  }
}

TEST(Erasing, ADeletionWipesRowsDraftsAndPlainData) {
  Scene scene;
  const Peer& ann = scene.join();
  const std::vector<Column> columns = ann.columns({"rows", "draft", "plain"});
  columns[0].append(bytes("secret")).value();
  {
    Guard guard = columns[1].domain().lock().value();
    EXPECT_FALSE(Draft(guard, bytes("secret")).error());
  }
  columns[2].domain().lock()->write(1000, bytes("secret")).value();
  for (const Column& column : columns) {
    const detail::Extent extent = scene.entry(column.domain().name()).extent;
    ASSERT_TRUE(holds_secret(scene, extent));
    ann.table.remove(column.domain().name()).value();
    EXPECT_FALSE(holds_secret(scene, extent));
  }
}

TEST(Erasing, ThatACrashCutShortIsFinishedByTheNextOwner) {
  for (const bool deletes : {false, true}) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(step);
      Peer& victim = scene.join();
      const Peer& survivor = scene.join();
      const Column column = survivor.column("x");
      column.append(bytes("secret")).value();
      const detail::Extent extent = scene.entry("x").extent;
      const Column doomed = victim.column("x");
      const bool struck = scene.crash(victim, step, sim::Fate::any, [&] {
        if (deletes) return void(victim.table.remove("x"));
        truncate_all(doomed);
      });
      survivor.column("next");
      const bool kept = survivor.table.find("x") && rows_locked(column) == Texts{"secret"};
      EXPECT_EQ(holds_secret(scene, extent), kept);
      return struck;
    });
  }
}

// A truncation of many pages, with a second peer that has come to wait for the lock meanwhile.
struct ContendedTruncation : testing::Test {
  static constexpr std::size_t kPages = 256;

  ContendedTruncation() {
    while (column.append(bytes("secret" + pattern(1000)))) continue;
    guard = column.domain().lock().value();
  }

  template <class Body>
  auto queue_up(Body body) {
    auto waiting = other.process.async(body);
    scene.world.run_for(100us);
    return waiting;
  }
  bool has_secret() { return holds_secret(scene, scene.entry("x").extent); }
  Guard truncate_before_a_holder_that_stays() {
    auto staying = queue_up([&] { return theirs.domain().lock().value(); });
    truncate(guard).value();
    guard.unlock().value();
    return staying.get();
  }

  Scene scene{1, {.peers = 6, .domains = 4, .size = 8 << 20}};
  Peer& truncator = scene.join();
  Peer& other = scene.join();
  const Column column = truncator.column("x", kPages* kPage);
  const Column theirs = other.column("x");
  Guard guard;
};

TEST_F(ContendedTruncation, LetsOthersAppendMeanwhileAndErasesNoneOfTheirRows) {
  Texts rows{pattern(3 * kPage)};
  bool saw_secret = false;
  auto appending = queue_up([&] {
    for (std::uint64_t row = 1; row <= 12; ++row) {
      Guard mine = theirs.domain().lock().value();
      saw_secret |= row == 2 && has_secret();
      Draft(mine, bytes(rows.emplace_back(pattern(2 * kPage, row)))).commit_and_unlock().value();
    }
  });
  truncate(guard).value();
  Draft(guard, bytes(rows.front())).commit_and_unlock().value();
  EXPECT_FALSE(has_secret());
  scene.world.run_until([&] { return appending.done(); });
  EXPECT_TRUE(saw_secret);
  EXPECT_EQ(rows_locked(column), rows);
}

TEST_F(ContendedTruncation, IsFinishedWithinTheHoldByAThreadThatHasOtherLocks) {
  const Guard second = truncator.column("y").domain().lock().value();
  auto looking = queue_up([&] { return theirs.domain().lock() && !has_secret(); });
  truncate(guard).value();
  const std::string row = pattern(3 * kPage);
  Draft(guard, bytes(row)).commit_and_unlock().value();
  EXPECT_TRUE(looking.get());
  EXPECT_THAT(rows_locked(column), ElementsAre(row));
}

TEST_F(ContendedTruncation, DoesNotWaitForAHolderThatStaysAndIsFinishedByTheNext) {
  Guard kept = truncate_before_a_holder_that_stays();
  ASSERT_TRUE(has_secret());
  truncate(kept).value();
  EXPECT_FALSE(has_secret());
}

TEST_F(ContendedTruncation, TruncationLeavesDroppedBytes) {
  Guard kept = truncate_before_a_holder_that_stays();
  scene.world.run_for(1s);
  ASSERT_TRUE(has_secret());
  Draft(kept, bytes("later")).commit_and_unlock().value();
  scene.world.run_for(100ms);
  EXPECT_FALSE(has_secret());
  EXPECT_THAT(rows_locked(column), ElementsAre("later"));
}

// Whether dropped rows are left, if a hold of that length begins as a program truncates and closes its table.
class ClosingTruncator : public ContendedTruncation {
 protected:
  bool leaves_rows_behind(std::chrono::seconds hold, const std::function<void(Guard&)>& at_its_end = {}) {
    guard.unlock().value();
    sim::Process& process = scene.world.start_process();
    auto program = process.async([&] {
      const Table table = process.open().value();
      Guard mine = table.domain("x")->lock().value();
      other.process.spawn("holder", [this, hold, at_its_end] {
        Guard kept = theirs.domain().lock().value();
        other.process.sleep_for(hold);
        if (at_its_end) at_its_end(kept);
      });
      process.sleep_for(100us);
      truncate(mine).value();
    });
    scene.world.run_for(hold + 1s);
    EXPECT_TRUE(program.done());
    return has_secret();
  }
};

TEST_F(ClosingTruncator, WaitsForTheErasing) { EXPECT_FALSE(leaves_rows_behind(2s)); }

TEST_F(ClosingTruncator, TruncationLeavesDroppedBytesBehindAVeryLongHold) {
  EXPECT_FALSE(leaves_rows_behind(11s));
}

TEST_F(ClosingTruncator, LeavesWhatAVeryLongHoldKeptFromItToTheNextAppend) {
  leaves_rows_behind(11s, [&](Guard& kept) {  // The hold keeps the sweeper's search out too.
    EXPECT_TRUE(has_secret());
    Draft(kept, bytes("later")).commit().value();
    EXPECT_FALSE(has_secret());
  });
  EXPECT_THAT(rows_locked(column), ElementsAre("later"));
}

TEST_F(ContendedTruncation, WhoseTruncatorDiesBetweenTurnsIsFinishedByTheNextAppend) {
  Guard kept = truncate_before_a_holder_that_stays();
  truncator.process.kill();
  scene.revoke(truncator);
  scene.world.run_for(100ms);
  ASSERT_TRUE(has_secret());
  Draft(kept, bytes("later")).commit_and_unlock().value();
  EXPECT_FALSE(has_secret());
  EXPECT_THAT(rows_locked(theirs), ElementsAre("later"));
}

TEST_F(ContendedTruncation, WhoseTruncatorDiesBetweenTurnsIsFinishedThoughNobodyUsesTheColumn) {
  Guard kept = truncate_before_a_holder_that_stays();
  truncator.process.kill();
  scene.revoke(truncator);
  scene.world.run_for(2s);
  ASSERT_TRUE(has_secret());
  kept.unlock().value();
  scene.world.run_for(1s);
  EXPECT_FALSE(has_secret());
  EXPECT_FALSE(theirs.domain().lock().value().dirty());
}

TEST_F(ContendedTruncation, WhoseTruncatorDiesInItsHoldIsFinishedByAShortProgram) {
  auto waiting = queue_up([&] { return theirs.domain().lock(); });
  truncate(guard).value();
  ASSERT_TRUE(has_secret());
  for (Peer* peer : {&truncator, &other}) peer->process.kill();
  for (Peer* peer : {&truncator, &other}) scene.revoke(*peer);
  sim::Process& process = scene.world.start_process();
  auto program = process.async([&] {
    const Table table = process.open().value();
    process.sleep_for(100ms);
  });
  ASSERT_TRUE(scene.world.run_until([&] { return program.done(); }));
  EXPECT_FALSE(has_secret());
}

TEST_F(ContendedTruncation, LetsInAnAppendThatDoesNotQueue) {
  guard.unlock().value();
  theirs.domain().lock().value();
  guard = column.domain().lock().value();
  truncate(guard).value();
  auto appending = queue_up([&] { return theirs.append(bytes("row")) && has_secret(); });
  guard.unlock().value();
  EXPECT_TRUE(appending.get());
  EXPECT_FALSE(has_secret());
}

TEST(Erasing, NoCallWaitsForThatOfADeadTruncator) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  constexpr std::uint64_t kColumnBytes = 8 << 20;
  Scene scene(1, {.peers = 6, .domains = 2, .size = 4 * kColumnBytes});
  Peer &truncator = scene.join(), &other = scene.join();
  const Column column = truncator.column("a", kColumnBytes), theirs = other.column("a", kColumnBytes);
  column.append(bytes(pattern(16 * kPage))).value();
  Guard guard = column.domain().lock().value();
  auto waiting = other.process.async([&] { theirs.domain().lock().value(); });
  scene.world.run_for(1ms);
  truncate(guard).value();
  truncator.process.kill();
  scene.revoke(truncator);
  waiting.get();

  const auto erasing = [&] { return is_erasing(scene); };
  ASSERT_TRUE(erasing());
  for (int append = 0; append < 300 && erasing(); ++append, scene.world.run_for(10ms)) {
    const detail::Time began = scene.world.now();
    theirs.append(bytes("row")).value();
    EXPECT_LT(scene.world.now() - began, 25ms);
  }
  EXPECT_FALSE(erasing());
}

// The first truncator leaves its erasing for later, since a peer waits. So should the second.
TEST(Erasing, TruncationErasesDeadTruncatorsRowsInOneHold) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  constexpr std::uint64_t kColumnBytes = 64 << 20;  // Too much for the brief erasing of a repair.
  Scene scene(1, {.peers = 6, .domains = 2, .size = 4 * kColumnBytes});
  Peer &truncator = scene.join(), &other = scene.join();
  const Column column = truncator.column("a", kColumnBytes), theirs = other.column("a", kColumnBytes);
  column.append(bytes(pattern(kColumnBytes / 2))).value();
  const Position second = column.append(bytes("row")).position;
  Guard guard = column.domain().lock().value();
  auto waiting = other.process.async([&] { return theirs.domain().lock(); });
  scene.world.run_for(1ms);
  truncate(guard, second).value();
  truncator.process.kill();
  scene.revoke(truncator);
  Guard next = waiting.get().value();
  const Peer& waiter = scene.join();
  auto third = waiter.process.async([&] { waiter.table.find("a")->lock().value(); });
  scene.world.run_for(1ms);

  ASSERT_TRUE(is_erasing(scene));
  truncate(next).value();
  EXPECT_TRUE(is_erasing(scene));
  next.unlock().value();
  third.get();
  EXPECT_FALSE(is_erasing(scene));
}

// Three full columns, whose rows have different lengths. Gives the positions of their second rows.
std::vector<Position> fill(const std::vector<Column>& columns) {
  std::vector<Position> seconds;
  for (const Column& column : columns) {
    const std::size_t first = 32 + 64 * seconds.size();
    column.append(bytes(pattern(first))).value();
    seconds.push_back(column.append(bytes(pattern(kPage - first - 64))).position);
  }
  return seconds;
}

TEST(TruncatingSeveral, ACrashAtAnyStepDropsRowsFromAllOrNone) {
  const Texts names{"a", "b", "c"};
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    const std::vector<Column> columns = survivor.columns(names);
    const std::vector<Position> seconds = fill(columns);
    const std::vector<Column> doomed = victim.columns(names);
    const bool struck =
        scene.crash(victim, step, fate, [&] { std::ignore = fablock::truncate_all(doomed, seconds); });
    while (scene.world.revoked_through(victim.process.identity().seat) == 0 && struck)
      scene.world.run_for(10us);
    const std::size_t rows = rows_unlocked(columns[0]).size();
    EXPECT_TRUE(struck || rows == 1);
    for (const Column& column : columns) EXPECT_EQ(rows_unlocked(column).size(), rows);

    // A later truncation of other columns must not decide this one's proposals.
    const std::vector<Column> others = survivor.columns({"d", "e"});
    fablock::truncate_all(others, fill(others)).value();
    for (const Column& column : columns) EXPECT_EQ(rows_locked(column).size(), rows);
    EXPECT_THAT(scene.faults(), IsEmpty());
    return struck;
  });
}

// Each life sweeps the last, and so has a search for dropped rows to make.
TEST(Erasing, WaitingSearchKeepsDeadLives) {
  Scene scene;
  Peer& peer = scene.join();
  std::weak_ptr<detail::Tenure> ended;
  for (int life = 0; life < 2; ++life) {
    ended = detail::Access::peer(peer.table).tenure(detail::kNever);
    scene.revoke(peer);
    scene.world.run_for(100ms);
    std::ignore = peer.table.find("any");  // It hears of the revocation.
  }
  EXPECT_TRUE(ended.expired());
}

TEST(TruncatingSeveral, RevokedCallSaysNotTransient) {
  std::uint64_t refusals = 0;
  for (;; ++refusals) {
    Scene scene;
    Peer& victim = scene.join();
    const std::vector<Column> columns = victim.columns({"a", "b"});
    auto call = victim.process.async([&] {
      victim.process.at_step(refusals + 1, [&] {
        victim.process.revoke();
        victim.process.pause_for(1ms);
      });
      return bounds_all(columns);
    });
    const auto bounds = call.get();
    if (bounds) break;
    EXPECT_TRUE(bounds.is(Errc::revoked) && bounds.error().transient()) << "at step " << refusals;
  }
  EXPECT_GT(refusals, 4U);
}

TEST(TruncatingSeveral, ABadPositionDropsNothing) {
  Scene scene;
  const std::vector<Column> columns = scene.join().columns({"a", "b", "c"});
  std::vector<Position> seconds = fill(columns);
  --seconds.back();
  EXPECT_TRUE(fablock::truncate_all(columns, seconds).is(Errc::invalid_argument));
  for (const Column& column : columns) EXPECT_EQ(rows_unlocked(column).size(), 2U);
  EXPECT_FALSE(columns[0].domain().lock()->dirty());
}

TEST(ReadingSeveral, PairsTheRightRowsWhileOthersAppendAndTruncate) {
  Scene scene;
  Peer& writer = scene.join();
  const std::vector<Column> read = scene.join().columns({"a", "b"});
  const std::vector<Column> written = writer.columns({"a", "b"});
  auto work = writer.process.async([&] {
    for (int number = 0; number < 300; ++number) {
      append_all(written, bytes(detail::text(number))).value();
      if (number % 7 == 6) fablock::truncate_all(written).value();
    }
  });
  std::size_t rows = 0;
  while (!work.done()) {
    const std::vector<Rows> all = read_all(read).value();
    EXPECT_EQ(all[0].bytes, all[1].bytes);
    rows += all[0].rows.size();
  }
  work.get();
  EXPECT_GT(rows, 0U);
}

}  // namespace
}  // namespace fablock::test
