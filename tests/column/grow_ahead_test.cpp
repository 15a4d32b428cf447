// Growing a column whose rows are copied ahead, with no lock.
#include "capacity/copy_ahead.hpp"
#include "catalogue/spare_extent.hpp"
#include "tests/column/wrapped_rows.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wrapped::fill;
using wrapped::kRows;

Result<> grow_ahead(const Column& column, std::uint64_t size, Deadline deadline = Deadline::never()) {
  return detail::grow_copying_ahead(column.domain(), size, deadline, /*bytes_under_locks=*/64);
}

std::size_t copies_of(sim::World& world, const std::string& row) {
  const detail::Extent data = world.layout().data(0);
  std::string all(data.size, '\0');
  world.memory().load(data.address, std::as_writable_bytes(std::span(all)));
  const std::string piece = row.substr(100, 32);
  std::size_t count = 0;
  for (std::size_t at = all.find(piece); at != std::string::npos; at = all.find(piece, at + 1)) ++count;
  return count;
}

bool has_spare(sim::World& world) {
  return detail::decode_spare(world.layout(), detail::read_line(world.memory(), detail::kSpareLine))
      .has_value();
}

// Runs `meanwhile` at each step of a growth, on another thread if the grower has a lock that it needs.
template <class Meanwhile, class Check>
void beside_each_step(Meanwhile&& meanwhile, Check&& check) {
  at_every_step([&](std::uint64_t step) {
    Scene scene(1, {.peers = 6, .domains = 20, .size = 1 << 20, .dead_after = 10s});
    Peer &grower = scene.join(), &other = scene.join();
    const Column column = grower.column("x");
    fill(column);
    std::optional<sim::Task<void>> task;
    const auto start = [&] {
      task.emplace(other.process.async([&] { meanwhile(other); }));
      grower.process.pause_for(2ms);
    };
    Result<> grown;
    const bool struck = scene.interrupt(grower, step, start, [&] { grown = grow_ahead(column, 2 * kPage); });
    task ? task->get() : meanwhile(other);
    check(scene, other, grown);
    EXPECT_FALSE(has_spare(scene.world));
    EXPECT_THAT(scene.faults(), IsEmpty());
    return struck;
  });
}

TEST(GrowingAhead, KilledAtAnyStepLosesNothingAndLeavesNoCopyBehind) {
  for (const sim::Fate fate : kFates) {
    at_every_step([&](std::uint64_t step) {
      Scene scene;
      Peer &victim = scene.join(), &next = scene.join();
      const Column late = scene.join().column("x"), column = victim.column("x");
      fill(late);
      const bool struck =
          scene.crash(victim, step, fate, [&] { std::ignore = grow_ahead(column, 2 * kPage); });
      next.column("x").domain().lock()->mark_clean();
      late.append(bytes("after")).value();
      scene.world.run_for(5ms);
      next.column("new").append(bytes(pattern(kPage - 100))).value();
      EXPECT_THAT(rows_unlocked(late), ElementsAre(kRows[0], kRows[1], "after"));
      EXPECT_EQ(copies_of(scene.world, kRows[1]), 1);
      EXPECT_FALSE(has_spare(scene.world));
      EXPECT_THAT(scene.faults(), IsEmpty());
      return struck;
    });
  }
}

TEST(GrowingAhead, RowsThatAreDroppedAtAnyStepAreErasedAndNewOnesKept) {
  const Texts later{pattern(1500, 3), pattern(1500, 4)};
  beside_each_step(
      [&](Peer& other) {
        const Column column = other.column("x");
        truncate_all(column);
        for (const std::string& row : later) column.append(bytes(row)).value();
      },
      [&](Scene& scene, Peer& other, const Result<>& grown) {
        EXPECT_TRUE(grown);
        EXPECT_EQ(rows_unlocked(other.column("x")), later);
        EXPECT_EQ(copies_of(scene.world, kRows[0]) + copies_of(scene.world, kRows[1]), 0);
        EXPECT_EQ(copies_of(scene.world, later[0]) + copies_of(scene.world, later[1]), 2);
      });
}

TEST(GrowingAhead, AnotherGrowthAtAnyStepLosesNothing) {
  beside_each_step([](Peer& other) { other.column("x").domain().lock()->grow(kPage + 64).value(); },
                   [](Scene& scene, Peer& other, const Result<>& grown) {
                     EXPECT_TRUE(grown);
                     EXPECT_EQ(other.column("x").domain().size(), 2 * kPage);
                     EXPECT_EQ(rows_unlocked(other.column("x")), kRows);
                     EXPECT_EQ(copies_of(scene.world, kRows[1]), 1);
                   });
}

TEST(GrowingAhead, ARemovalAtAnyStepLeavesNoCopyAndHarmsNoLaterDomain) {
  const std::string row = pattern(3000, 5);
  beside_each_step(
      [&](Peer& other) {
        other.table.remove("x").value();
        for (const Column& column : other.columns({"x", "y", "z"})) column.append(bytes(row)).value();
      },
      [&](Scene& scene, Peer& other, const Result<>& grown) {
        EXPECT_TRUE(grown || grown.is(Errc::deleted));
        for (const Column& column : other.columns({"x", "y", "z"}))
          EXPECT_THAT(rows_unlocked(column), ElementsAre(row));
        EXPECT_EQ(copies_of(scene.world, kRows[1]), 0);
        EXPECT_EQ(copies_of(scene.world, row), 3);
      });
}

// Damage to a list of free space makes the next creation build them all again.
TEST(GrowingAhead, ARecoveryAtAnyStepLeavesItsSpareExtentAlone) {
  beside_each_step(
      [&](Peer& other) {
        detail::Peer& peer = detail::Access::peer(other.table);
        const std::shared_ptr<detail::Tenure> tenure = peer.tenure(detail::kNever);
        detail::with_catalogue(tenure->locks, detail::kNever, [&](detail::Hold&) {
          detail::write_line(tenure->member->fabric, peer.layout().ledger(0), {});
        });
        for (const Column& column : other.columns({"y", "z"})) column.append(bytes(pattern(3000, 5))).value();
      },
      [&](Scene& scene, Peer& other, const Result<>& grown) {
        EXPECT_TRUE(grown);
        EXPECT_EQ(rows_unlocked(other.column("x")), kRows);
        EXPECT_EQ(copies_of(scene.world, pattern(3000, 5)), 2);
      });
}

TEST(GrowingAhead, ThatTimesOutAtTheLockGivesItsCopyBack) {
  Scene scene;
  const Column column = scene.join().column("x");
  fill(column);
  const Guard held = scene.join().column("x").domain().lock().value();
  EXPECT_TRUE(grow_ahead(column, 2 * kPage, 5ms).is(Errc::timeout));
  EXPECT_FALSE(has_spare(scene.world));
  EXPECT_EQ(copies_of(scene.world, kRows[1]), 1);
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(GrowingAhead, GivesItsCopyBackLaterIfTheCatalogueIsBusy) {
  Scene scene;
  Peer &grower = scene.join(), &other = scene.join();
  const Column column = grower.column("x");
  fill(column);
  std::optional<sim::Task<void>> hog;
  grower.process.at_mark("growth.was_copied_ahead", [&] {
    hog.emplace(other.process.async([&] {
      const auto tenure = detail::Access::peer(other.table).tenure(detail::kNever);
      detail::with_catalogue(tenure->locks, detail::kNever,
                             [&](detail::Hold&) { other.process.sleep_for(1s); });
    }));
    grower.process.pause_for(1ms);
  });
  grow_ahead(column, 2 * kPage).value();
  EXPECT_FALSE(hog->done());
  EXPECT_TRUE(has_spare(scene.world));
  EXPECT_EQ(copies_of(scene.world, kRows[1]), 1);
  EXPECT_TRUE(scene.world.run_until([&] { return !has_spare(scene.world); }, 2s));
  hog->get();
}

TEST(GrowingAhead, DoesNotWaitForGoodBehindAGrowthThatWantsItsCallersLock) {
  Scene scene;
  Peer &first = scene.join(), &second = scene.join();
  const std::vector<Column> columns = second.columns({"x", "y"});
  std::ranges::for_each(columns, fill);
  Guard held = columns[0].domain().lock().value();
  auto waiting = first.process.async([&] { return grow_ahead(first.column("x"), 2 * kPage); });
  ASSERT_TRUE(scene.world.run_until([&] { return has_spare(scene.world); }));
  EXPECT_TRUE(grow_ahead(columns[1], 2 * kPage, 5s));
  held.unlock().value();
  EXPECT_TRUE(waiting.get());
  for (const Column& column : columns) EXPECT_EQ(rows_unlocked(column), kRows);
  EXPECT_THAT(scene.faults(), IsEmpty());
}

// Under the locks, the copy would take a round trip for each 256 KiB.
TEST(GrowingAhead, StopsAWriterAndACreatorForRoundTripsThatDoNotDependOnTheRows) {
  constexpr auto kRoundTrip = 5ms;
  constexpr std::uint64_t kSize = 32 << 20;
  sim::World world({.servers = {{.round_trip = kRoundTrip}}});
  world.format({.peers = 4, .domains = 1024, .size = 1 << 30, .dead_after = 10s, .stripes = 2});
  sim::Process &growing = world.start_process(), &writing = world.start_process(),
               &creating = world.start_process();
  const Table table = writing.open().value(), creators = creating.open().value();
  const Column column = Column::open_all(table, Texts{"x"}, kSize, {.bytes = kSize / 8 * 7}).value().front();
  const auto row = [](std::size_t number) { return pattern(number < 160 ? 250'000 : 20'000, number); };
  std::size_t rows = 0;
  while (rows < 160) column.append(bytes(row(rows++))).value();
  const Domain domain = growing.open()->find("x").value();

  auto growth = growing.async([&] { return domain.grow(2 * kSize, 100ms); });
  const auto longest = [&](const std::function<void()>& call) {
    detail::Duration most{};
    for (detail::Time began = world.now(); !growth.done(); began = world.now()) {
      call();
      most = std::max(most, world.now() - began);
    }
    return most / kRoundTrip;
  };
  auto creations = creating.async([&] {
    int count = 0;
    return longest([&] { creators.domain(std::to_string(count++), kPage).value(); });
  });
  const detail::Time began = world.now();
  EXPECT_LE(longest([&] { column.append(bytes(row(rows++))).value(); }), 45);
  EXPECT_LE(creations.get(), 45);
  EXPECT_TRUE(growth.get()) << "the copying does not count against its deadline";
  EXPECT_GT((world.now() - began) / kRoundTrip, 120);

  EXPECT_EQ(domain.size(), 2 * kSize);
  const Texts kept = rows_unlocked(column);
  ASSERT_GT(kept.size(), 100);
  for (std::size_t i = 0; i < kept.size(); ++i) ASSERT_TRUE(kept[i] == row(rows - kept.size() + i)) << i;
  EXPECT_THAT(detail::check_catalogue(world.memory(), world.layout()), IsEmpty());
}

}  // namespace
}  // namespace fablock::test
