// A limit of bytes, on the paths that take the column's lock.
#include "fablock/raw.hpp"
#include "fablock/submit.hpp"
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

TEST(KeptBytes, AreTheNewestAndNearlyAllThatTheLimitAllows) {
  for (const std::uint64_t limit : {4 * kPage, 8 * kPage, std::uint64_t{1} << 40}) {
    Scene scene(1, slow_table());
    const Column column = scene.join().column("events", 8 * kPage);
    column.keep({.bytes = limit}).value();
    const std::uint64_t most = std::min(limit, 8 * kPage);
    append_numbered(column, 0, 400);
    for (std::uint64_t number = 400; number < 800; ++number) {
      append_numbered(column, number, number + 1);
      ASSERT_THAT(bytes_in(column), AllOf(Le(most), Ge(most / 8 * 7 - 192)));
    }
    EXPECT_EQ(numbers_in(column).second, 800U);
  }
}

TEST(KeptBytes, AreStoredInTheRegionAndCanBeReadAndCleared) {
  Scene scene(1, slow_table());
  const Column mine = scene.join().column("events"), theirs = scene.join().column("events");
  EXPECT_EQ(*theirs.retention(), Retention{});
  append_numbered(theirs, 0, 20);
  const Retention wanted{.bytes = 1024, .age = 1h};
  mine.keep(wanted).value();
  EXPECT_EQ(*theirs.retention(), wanted);
  EXPECT_LE(bytes_in(mine), 1024U);
  append_numbered(theirs, 20, 200);

  mine.keep({}).value();
  const Position head = mine.bounds()->head;
  Receipt receipt;
  while ((receipt = theirs.append(bytes("row")))) ASSERT_EQ(mine.bounds()->head, head);
  EXPECT_TRUE(receipt.is(Errc::column_full));
}

TEST(KeptBytes, BindAWriterThatOpenedTheColumnEarlier) {
  Scene scene(1, slow_table());
  const Column early = scene.join().column("events", 64 * kPage);
  append_numbered(early, 0, 1);
  scene.join().column("events").keep({.bytes = kPage}).value();
  append_numbered(early, 1, 500);
  EXPECT_LE(bytes_in(early), kPage);
  EXPECT_EQ(numbers_in(early).second, 500U);
}

TEST(KeptBytes, TakeABacklogOfManyLaps) {
  for (const std::uint64_t limit : {kPage / 2, 2 * kPage}) {
    Scene scene(1, slow_table());
    Peer& peer = scene.join();
    const Column column = peer.column("events", 2 * kPage);
    column.keep({.bytes = limit}).value();
    Guard guard = scene.join().column("events").domain().lock().value();
    for (std::uint64_t number = 0; number < 1000; ++number) column.submit(bytes(numbered(number))).value();
    guard.unlock().value();
    flush(peer.table).value();
    EXPECT_EQ(numbers_in(column).second, 1000U);
  }
}

TEST(KeptBytes, MakeRoomForRowsOfSeveralColumnsAndOfTransactions) {
  Scene scene(1, slow_table());
  const std::vector<Column> columns = scene.join().columns({"left", "right"});
  for (const Column& column : columns) column.keep({.bytes = kPage}).value();
  for (std::uint64_t number = 0; number < 300; number += 3) {
    append_all(columns, bytes(numbered(number))).value();
    std::vector<Guard> guards = lock_all(std::array{columns[0].domain(), columns[1].domain()}).value();
    Transaction transaction;
    for (Guard& guard : guards) {
      for (const std::uint64_t next : {number + 1, number + 2})
        transaction.append(guard, bytes(numbered(next)));
    }
    transaction.commit().value();
  }
  for (const Column& column : columns) EXPECT_EQ(numbers_in(column).second, 300U);
}

TEST(KeptBytes, LoseNothingToACallThatIsRefused) {
  Scene scene(1, slow_table());
  const std::vector<Column> columns = scene.join().columns({"kept", "full"});
  columns[0].keep({.bytes = kPage}).value();
  append_numbered(columns[0], 0, 10);
  const std::string large = pattern(3500);
  columns[1].append(bytes(large)).value();
  EXPECT_TRUE(append_all(columns, bytes(large)).is(Errc::column_full));
  std::vector<Guard> guards = lock_all(std::array{columns[0].domain(), columns[1].domain()}).value();
  for (Guard& second : guards)
    EXPECT_FALSE(Transaction().append(guards[0], bytes(large)).append(second, bytes(large)).commit());
  guards.clear();
  EXPECT_THAT(numbers_in(columns[0]), testing::Pair(0, 10));
}

TEST(KeptBytes, CanBeReadFromTheHeadWhileItMoves) {
  at_every_step([](std::uint64_t step) {
    Scene scene(1, slow_table());
    Peer& reader = scene.join();
    const Column column = scene.join().column("events"), theirs = reader.column("events");
    column.keep({.bytes = kPage}).value();
    append_numbered(column, 0, 40);
    std::pair<std::uint64_t, std::uint64_t> seen;
    const bool struck = scene.interrupt(
        reader, step, [&] { append_numbered(column, 40, 50); }, [&] { seen = numbers_in(theirs); });
    EXPECT_LT(seen.first, seen.second);
    return struck;
  });
}

TEST(KeptBytes, KeepARowThatIsLargerThanTheLimitAndDropNothingForOneThatCannotFit) {
  Scene scene(1, slow_table());
  const Column column = scene.join().column("events");
  column.keep({.bytes = 100}).value();
  column.append(bytes(pattern(1000))).value();
  EXPECT_TRUE(column.append(bytes(pattern(kPage))).is(Errc::invalid_argument));
  scene.world.run_for(2s);
  EXPECT_EQ(rows_unlocked(column), Texts{pattern(1000)});
}

TEST(KeptBytes, RefuseALimitOfNothingAndADomainOfPlainBytes) {
  Scene scene(1, slow_table());
  const Column column = scene.join().column("events");
  EXPECT_TRUE(column.keep({.bytes = 0}).is(Errc::invalid_argument));
  EXPECT_TRUE(column.keep({.age = 0s}).is(Errc::invalid_argument));
  EXPECT_TRUE(column.keep({.age = -1s}).is(Errc::invalid_argument));
  column.domain().lock()->write(0, bytes("plain")).value();
  EXPECT_TRUE(column.keep({.bytes = 1}).is(Errc::invalid_argument));
}

TEST(KeptBytes, DropNoMoreAfterDamageToThePolicy) {
  Scene scene(1, slow_table());
  const Column column = scene.join().column("events", 2 * kPage);
  column.keep({.bytes = kPage + kPage / 2}).value();
  const detail::Address policy = lines_of(scene.world, "events").policy();
  append_numbered(column, 0, 100);
  for (unsigned bit = 0; bit < 512; ++bit) {
    flip(scene.world, policy, bit);
    append_numbered(column, 100 + bit * 8, 108 + bit * 8);
    ASSERT_GT(bytes_in(column), kPage) << bit;
    flip(scene.world, policy, bit);
  }
  for (const unsigned bit : {12, 256 + 12}) flip(scene.world, policy, bit);
  const Position head = column.bounds()->head;
  while (column.append(bytes("row"))) ASSERT_EQ(column.bounds()->head, head);
  EXPECT_TRUE(column.retention().is(Errc::corrupt));
  column.keep({.bytes = kPage}).value();
  EXPECT_TRUE(column.append(bytes("row")));
}

TEST(KeptBytes, LeaveWholeRowsAndTrueTokensAfterACrashAtAnyStep) {
  at_every_crash(8, [](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer &victim = scene.join(), &heir = scene.join();
    const Column mine = victim.column("events"), theirs = heir.column("events");
    mine.keep({.bytes = kPage}).value();
    const Receipt first = mine.append(bytes(numbered(0)));
    append_numbered(mine, 1, 30);
    const bool struck = scene.crash(victim, step, fate, [&] {
      for (std::uint64_t number = 30; number < 34 && mine.append(bytes(numbered(number)));) ++number;
    });
    const std::uint64_t next = std::stoull(rows_locked(theirs).back()) + 1;
    EXPECT_GE(bytes_in(theirs), kPage / 4 * 3);
    append_numbered(theirs, next, 80);
    EXPECT_EQ(numbers_in(theirs).second, 80U);
    EXPECT_EQ(*settle(heir.table, first.token), Outcome::committed);
    return struck;
  });
}

TEST(KeptBytes, AreTheOldLimitOrTheNewAfterACrashAtAnyStep) {
  at_every_crash(8, [](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer &victim = scene.join(), &heir = scene.join();
    const Column mine = victim.column("events");
    const Retention before = scene.world.seed() / 4 % 2 == 0 ? Retention{} : Retention{3000, 1h},
                    after{2000, 2h};
    if (before != Retention{}) mine.keep(before).value();
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = mine.keep(after); });
    EXPECT_THAT(*heir.column("events").retention(), testing::AnyOf(before, after));
    return struck;
  });
}

TEST(KeptBytes, DeadWritersRowDropsKeptRows) {
  const std::string row = pattern(kPage / 2);
  const std::vector<std::function<void(std::span<const Column>)>> ways{
      [&](auto columns) { std::ignore = columns[0].append(bytes(row)); },
      [&](auto columns) { std::ignore = append_all(columns, bytes(row)); },
      [&](auto columns) {
        if (Result<Guard> guard = columns[0].domain().lock())
          std::ignore = Draft(*guard, bytes(row)).commit();
      },
      [&](auto columns) {
        if (Result<Guard> guard = columns[0].domain().lock())
          std::ignore = Transaction().append(*guard, bytes(row)).commit();
      }};
  for (const auto& write : ways) {
    at_every_crash(1, [&](Scene& scene, std::uint64_t step, sim::Fate fate) {
      Peer &victim = scene.join(), &heir = scene.join();
      const std::array mine{victim.column("events", 4 * kPage), victim.column("other", 4 * kPage)};
      const Column theirs = heir.column("events", 4 * kPage);
      mine[0].keep({.bytes = kPage}).value();
      append_numbered(mine[0], 0, 24);
      const Texts before = rows_unlocked(theirs);
      const bool struck = scene.crash(victim, step, fate, [&] { write(mine); });
      if (const Texts after = rows_locked(theirs); after.back() != row) {
        EXPECT_EQ(after, before);
      }
      EXPECT_TRUE(struck || bytes_in(theirs) <= kPage);
      return struck;
    });
  }
}

TEST(KeptBytes, LoseNothingToADraftThatIsAbandoned) {
  Scene scene(1, slow_table());
  const Column column = scene.join().column("events", 4 * kPage);
  column.keep({.bytes = kPage}).value();
  append_numbered(column, 0, 24);
  const Texts before = rows_unlocked(column);
  Guard guard = column.domain().lock().value();
  const Draft abandoned(guard, bytes(pattern(kPage / 2)));
  guard.unlock().value();
  EXPECT_EQ(rows_unlocked(column), before);
}

}  // namespace
}  // namespace fablock::test
