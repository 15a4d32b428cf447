// One column, with its writer killed, revoked or racing a reader at every step.
#include <set>

#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

const std::string kRow = pattern(600);

// Leaves one row, so close to the end of the ring that kRow wraps.
void furnish(const Column& column) {
  column.append(bytes(pattern(kPage - 400))).value();
  truncate_all(column);
  column.append(bytes("before")).value();
}

TEST(ColumnCrash, ARowWhoseWriterIsKilledAtAnyStepIsWholeOrAbsent) {
  at_every_crash([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Column next = scene.join().column("x");
    const Column column = victim.column("x");
    furnish(next);
    bool acknowledged = false;
    const bool struck = scene.crash(
        victim, step, fate, [&] { acknowledged = column.append(bytes(kRow)) && victim.process.alive(); });
    Texts seen = rows_unlocked(next);
    EXPECT_THAT(seen, AnyOf(ElementsAre("before"), ElementsAre("before", kRow)));
    next.append(bytes("after")).value();
    const Texts rows = rows_locked(next);
    EXPECT_THAT(rows, AnyOf(ElementsAre("before", "after"), ElementsAre("before", kRow, "after")));
    EXPECT_TRUE(rows.size() == 3 || (!acknowledged && seen.size() == 1));
    return struck;
  });
}

TEST(ColumnCrash, ARowCommittedUnderAGuardOutlivesItsHolder) {
  for (const sim::Fate fate : kFates) {
    Scene scene;
    Peer& victim = scene.join();
    const Column next = scene.join().column("x");
    Guard guard = victim.column("x").domain().lock().value();
    append(guard, bytes("committed")).value();
    const Draft draft(guard, bytes("drafted"));
    victim.process.kill(fate);
    EXPECT_TRUE(next.append(bytes("after")).dirty);
    EXPECT_THAT(rows_unlocked(next), ElementsAre("committed", "after"));
  }
}

TEST(ColumnCrash, ATruncatorKilledAtAnyStepDropsTheRowsOrKeepsThemIntact) {
  at_every_crash([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Column next = scene.join().column("x");
    const Column column = victim.column("x");
    const std::string filler = pattern(kPage - 200);
    next.append(bytes(filler)).value();
    const Position kept = next.append(bytes("kept")).position;
    const bool struck = scene.crash(victim, step, fate, [&] {
      Result<Guard> guard = column.domain().lock();
      if (guard && truncate(*guard, kept)) std::ignore = append(*guard, bytes(kRow));
    });
    EXPECT_THAT(rows_locked(next),
                AnyOf(ElementsAre(filler, "kept"), ElementsAre("kept"), ElementsAre("kept", kRow)));
    return struck;
  });
}

TEST(ColumnCrash, AWriterRevokedAtAnyStepIsToldTheTruthOrGetsATokenThatTellsIt) {
  std::set<std::pair<Outcome, bool>> endings;
  for (const Texts& names : {Texts{"x"}, Texts{"x", "y"}}) {
    for (const bool follow : {false, true}) {
      in_every_scene([&](Scene& scene, std::uint64_t step) {
        Peer& victim = scene.join();
        const std::vector<Column> others = scene.join().columns(names);
        const std::vector<Column> columns = victim.columns(names);
        Receipt receipt;
        const bool struck = scene.interrupt(
            victim, step, [&] { scene.revoke(victim); },
            [&] {
              receipt = names.size() == 1 ? columns[0].append(bytes(kRow)) : append_all(columns, bytes(kRow));
            });
        // The same bytes at the same position, which must not pass for the victim's.
        if (follow) append_all(others, bytes(kRow)).value();
        Outcome outcome = receipt.outcome;
        if (outcome == Outcome::unknown) outcome = settle(victim.table, receipt.token).value();
        for (const Column& column : others) {
          EXPECT_EQ(rows_locked(column),
                    Texts((outcome == Outcome::committed ? 1 : 0) + (follow ? 1 : 0), kRow));
        }
        endings.emplace(receipt.outcome, outcome == Outcome::committed);
        return struck;
      });
    }
  }
  EXPECT_TRUE(endings.contains({Outcome::not_committed, false}));
  EXPECT_TRUE(endings.contains({Outcome::unknown, false}));
  EXPECT_TRUE(endings.contains({Outcome::unknown, true}));
}

TEST(ColumnCrash, ATokenIsAnsweredAfterItsRowIsErasedUntilItsColumnIsGone) {
  Scene scene;
  Peer& victim = scene.join();
  const Peer& survivor = scene.join();
  const Column column = survivor.column("x");
  const Token committed = column.append(bytes("committed")).token;
  Guard guard = victim.column("x").domain().lock().value();
  Draft draft(guard, bytes("lost"));
  scene.revoke(victim);
  const Receipt lost = draft.commit_and_unlock();
  ASSERT_EQ(lost.outcome, Outcome::unknown);
  column.append(bytes("in its place")).value();
  truncate_all(column);
  EXPECT_EQ(settle(survivor.table, committed).value(), Outcome::committed);
  EXPECT_EQ(settle(survivor.table, lost.token).value(), Outcome::not_committed);
  column.append(bytes(pattern(kPage - 32))).value();
  for (int crashes = 0; crashes < 3; ++crashes) {
    EXPECT_EQ(settle(survivor.table, committed).value(), Outcome::committed);
    EXPECT_EQ(settle(survivor.table, lost.token).value(), Outcome::not_committed);
    truncate_all(column);
    Peer& next = scene.join();
    const Guard held = next.column("x").domain().lock().value();
    scene.revoke(next);
    for (int row = 0; row < 5; ++row) column.append(bytes("under a standing notice")).value();
  }
  EXPECT_EQ(settle(survivor.table, committed).value(), Outcome::committed);
  EXPECT_EQ(settle(survivor.table, lost.token).value(), Outcome::not_committed);
  survivor.table.remove("x").value();
  survivor.column("x").append(bytes("new")).value();
  EXPECT_TRUE(settle(survivor.table, committed).is(Errc::deleted));
}

TEST(ColumnCrash, EveryThreadOfARevokedBatchLearnsItsOwnOutcome) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    const Column column = victim.column("x");
    const Texts rows{"a", pattern(100), "c"};
    std::vector<Receipt> receipts;
    const bool struck = scene.interrupt(
        victim, step, [&] { scene.revoke(victim); },
        [&] {
          std::vector<sim::Task<Receipt>> tasks;
          for (const std::string& row : rows)
            tasks.push_back(victim.process.async([&] { return column.append(bytes(row)); }));
          for (auto& task : tasks) receipts.push_back(task.get());
        });
    survivor.column("x").append(bytes(kRow)).value();
    Texts expected{kRow};
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const bool doubt = receipts[i].outcome == Outcome::unknown;
      const Outcome outcome = doubt ? settle(survivor.table, receipts[i].token).value() : receipts[i].outcome;
      if (outcome == Outcome::committed) expected.push_back(rows[i]);
    }
    EXPECT_THAT(rows_unlocked(survivor.column("x")), testing::UnorderedElementsAreArray(expected));
    return struck;
  });
}

// Holds a reader at every step while `overtake` runs. It must get the old rows, or `refusal`.
void expect_old_rows_or(Errc refusal, const std::function<void(const Peer&)>& overtake) {
  int refusals = 0;
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    Peer& reader = scene.join();
    Peer& writer = scene.join();
    writer.column("x").append(bytes(kRow)).value();
    const Column column = reader.column("x");
    return scene.interrupt(
        reader, step, [&] { writer.process.async([&] { overtake(writer); }).get(); },
        [&] {
          const Result<Rows> rows = column.read({.from = 0});
          refusals += rows.is(refusal) ? 1 : 0;
          EXPECT_TRUE(rows.is(refusal) || as_text(rows->bytes) == kRow);
        });
  });
  EXPECT_GT(refusals, 5);
}

TEST(ColumnReaders, AReaderOvertakenByATruncationIsToldSo) {
  expect_old_rows_or(Errc::truncated, [](const Peer& writer) {
    truncate_all(writer.column("x"));
    writer.column("x").append(bytes(pattern(kPage - 32, 1))).value();
  });
}

TEST(ColumnReaders, AReaderOvertakenByADeletionIsToldSo) {
  expect_old_rows_or(Errc::deleted, [](const Peer& writer) {
    writer.table.remove("x").value();
    writer.column("x").append(bytes(pattern(600, 1))).value();
  });
}

}  // namespace
}  // namespace fablock::test
