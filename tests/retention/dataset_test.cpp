// Datasets with limits, and held snapshots.
#include "dataset/held_rows.hpp"
#include "packed/holds.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/retention/scene.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kSize = 64 << 10;

void expect_newest(const Dataset& dataset, sim::SampleId end) {
  EXPECT_EQ(ids_in(dataset), ids_from(dataset.bounds()->first, end));
}

class RetainedDataset : public testing::Test {
 protected:
  // Gives the refusal, if one comes within many laps.
  Receipt fill(std::size_t rows_at_once) {
    Receipt receipt;
    for (const sim::SampleId end = next + 12'000;
         next < end && (receipt = append_samples(dataset, next, rows_at_once));)
      next += rows_at_once;
    return receipt;
  }

  Scene scene{1, slow_table()};
  Peer &writer = scene.join(), &reader = scene.join();
  const Dataset dataset = samples(writer.table, kSize), theirs = samples(reader.table, kSize);
  sim::SampleId next = 0;
};

TEST_F(RetainedDataset, TakesSingleRowsAndBatchesForEver) {
  std::vector<std::size_t> kept;
  for (const std::uint64_t limit : {kSize * 2, kSize / 4}) {
    dataset.keep({.bytes = limit}).value();
    for (const std::size_t rows : {1, 300}) {
      fill(rows).value();
      expect_newest(theirs, next);
    }
    kept.push_back(ids_in(theirs).size());
  }
  EXPECT_NEAR(static_cast<double>(kept[0]) / static_cast<double>(kept[1]), 4, 1);
}

TEST_F(RetainedDataset, DropsNothingForABatchThatIsOnlyJustTooLarge) {
  dataset.keep({.bytes = kSize}).value();
  std::size_t rows = 300;
  for (; append_samples(dataset, next, rows); rows += rows / 100) next += rows;
  EXPECT_GT(ids_in(theirs).size(), rows * 9 / 10);
  expect_newest(theirs, next);
}

TEST_F(RetainedDataset, TakesNullsThatAreShortInItsLogAndTooWideForItsBlocks) {
  const Dataset wide = Dataset::open(writer.table, "wide", {{"id", "int64"}}, kSize).value();
  wide.keep({.bytes = kSize}).value();
  Dataset::find(reader.table, "wide")->add_column("vector", "fixed_size_binary[1536]").value();
  for (std::int64_t id = 0; id < 1000; ++id) wide.append({id}).value();
  EXPECT_EQ(wide.bounds()->end, 1000U);
  EXPECT_GT(wide.snapshot()->count().value(), 20U);
}

TEST_F(RetainedDataset, TakesNullsOfAnOriginalColumnThatAreTooWideForItsBlocks) {
  const Dataset wide =
      Dataset::open(writer.table, "wide", {{"id", "int64"}, {"vector", "fixed_size_binary[1536]"}}, kSize)
          .value();
  wide.keep({.bytes = kSize}).value();
  for (std::int64_t id = 0; id < 1000; ++id) wide.append({id, Value()}).value();
  EXPECT_EQ(wide.bounds()->end, 1000U);
  EXPECT_GT(wide.snapshot()->count().value(), 30U);
}

TEST_F(RetainedDataset, LosesOldRowsAndFindsRowsByTheirTime) {
  dataset.keep({.age = 10s}).value();
  append_singly(dataset, 0, 100);
  scene.world.run_for(5s);
  const detail::Date between = writer.process.platform().date();
  append_samples(dataset, 100, 7).value();
  scene.world.run_for(4s);
  EXPECT_EQ(*theirs.row_at(between), 100U);
  EXPECT_EQ(*theirs.row_at(between - 1h), 0U);
  EXPECT_EQ(*theirs.row_at(between + 1h), 107U);
  scene.world.run_for(3s);
  EXPECT_EQ(ids_in(theirs), ids_from(100, 107));
}

TEST_F(RetainedDataset, KeepsHeldRowsAndNamesTheHolderToWriters) {
  dataset.keep({.bytes = kSize / 2, .age = 2s}).value();
  for (const std::size_t rows : {1, 300}) {
    fill(rows).value();
    const Snapshot held = theirs.snapshot({.hold = 1h}).value();
    const Ids ids = ids_in(held);
    EXPECT_THAT(refusal(fill(rows), Errc::column_full),
                HasSubstr(detail::text("pid ", reader.process.number())));
    EXPECT_THAT(refusal(dataset.drop_before(next), Errc::busy), HasSubstr("holds a snapshot"));
    scene.world.run_for(5s);
    EXPECT_EQ(ids_in(held), ids);
    held.release();
    fill(rows).value();
  }
}

TEST_F(RetainedDataset, HeldSnapshotsEndStopsEventLoop) {
  const auto take_for_a_loop = [&] {
    append_samples(dataset, next++, 1).value();
    const detail::ForAnEventLoop for_a_loop(reader.process.platform());
    return theirs.snapshot({.hold = 1h}).value();
  };
  std::optional<Snapshot> held = take_for_a_loop();
  held->release();
  EXPECT_TRUE(dataset.drop_before(next)) << "a free lock lets the release end the hold before it returns";

  for (const bool released : {true, false}) {
    held = take_for_a_loop();
    Guard guard = dataset.domain().lock().value();
    const detail::Time began = scene.world.now();
    if (released) held->release();
    held.reset();
    EXPECT_LT(scene.world.now() - began, 5ms);
    scene.world.run_for(1500ms);
    guard.unlock().value();
    scene.world.run_for(100ms);
    EXPECT_TRUE(dataset.drop_before(next));
  }
}

TEST_F(RetainedDataset, LoopsReleasedHoldsPileUp) {
  append_samples(dataset, next++, 1).value();
  const detail::ForAnEventLoop for_a_loop(reader.process.platform());
  std::vector<Snapshot> held;
  while (held.size() < 20) held.push_back(theirs.snapshot({.hold = 1h}).value());
  Guard obstacle = dataset.domain().lock().value();
  held.clear();
  scene.world.run_for(10ms);
  obstacle.unlock().value();
  Guard after_one_turn = dataset.domain().lock().value();
  EXPECT_FALSE(detail::earliest_hold(*detail::Access::shared_holding(after_one_turn)).has_value());
}

TEST_F(RetainedDataset, DropsTheRowsBeforeAHoldAndTheRestOnceItsTimeIsUp) {
  dataset.keep({.age = 1s}).value();
  append_singly(dataset, 0, 100);
  const Snapshot held = theirs.snapshot({.from = 40, .hold = 10s}).value();
  scene.world.run_for(9990ms);
  EXPECT_EQ(dataset.bounds()->first, 40U);
  scene.world.run_for(1s);
  EXPECT_EQ(dataset.bounds()->first, 100U);
}

TEST_F(RetainedDataset, RetriedReleaseEndsNextHold) {
  const Guard guard = theirs.domain().lock().value();
  detail::Holding& holding = detail::holding_of(guard);
  const detail::PlacedHold first = place_hold(holding, 0, detail::kNever);
  clear_hold(holding.fabric(), first);
  scene.world.run_for(1us);
  place_hold(holding, 0, detail::kNever);
  clear_hold(holding.fabric(), first);
  EXPECT_TRUE(earliest_hold(holding));
}

TEST_F(RetainedDataset, ReleasedHoldRefusesOwnDrop) {
  append_singly(dataset, 0, 10);
  const Snapshot held = theirs.snapshot({.hold = 60s}).value();
  auto in_the_way = writer.process.async([&] {
    const Guard guard = dataset.domain().lock().value();
    writer.process.sleep_for(2500ms);
  });
  scene.world.run_for(10ms);
  held.release();
  EXPECT_TRUE(theirs.drop_before(10));
  in_the_way.get();
}

TEST(RetainedDatasets, PausedHolderOutlastsItsHold) {
  for (const int host : {0, 1}) {
    Scene scene(1, slow_table());
    const Dataset dataset = samples(scene.join().table, kSize);
    append_singly(dataset, 0, 100);
    sim::Process& holder = scene.world.start_process(host);
    const Snapshot held = samples(holder.open({.lease = 600s}).value(), 0).snapshot({.hold = 10s}).value();
    holder.pause();
    EXPECT_TRUE(dataset.drop_before(100).is(Errc::busy));
    scene.world.run_for(9900ms);
    EXPECT_TRUE(dataset.drop_before(100).is(Errc::busy));
    scene.world.run_for(200ms);
    EXPECT_TRUE(dataset.drop_before(100)) << "the holder is on host " << host;
    holder.resume();
  }
}

TEST(RetainedDatasets, EndingHoldMakesRetentionDropAll) {
  at_every_step([](std::uint64_t step) {
    Scene scene(1, slow_table());
    Peer& writer = scene.join();
    const Dataset dataset =
        Dataset::open(writer.table, "events", {{"text", "string"}}, kMinDatasetBytes).value();
    dataset.keep({.bytes = kMinDatasetBytes / 4 * 3}).value();
    const Snapshot held = Dataset::find(scene.join().table, "events")->snapshot({.hold = 1h}).value();
    const std::string row(60, 'x');
    while (dataset.append({row})) continue;
    const std::uint64_t full = dataset.snapshot()->count().value();
    const detail::Address hold = lines_of(scene.world, "events").holds().begin;
    bool ended = false;
    writer.process.at_step(
        step, [&] { ended = true, write_line(scene.world.memory(), hold, {}); }, "main");
    std::ignore = dataset.append({row});
    const bool struck = ended;
    EXPECT_GT(dataset.snapshot()->count().value(), full / 2);
    scene.world.shut_down();
    return struck;
  });
}

TEST_F(RetainedDataset, IsNotHeldByTheDead) {
  dataset.keep({.bytes = kSize}).value();
  const Snapshot held = theirs.snapshot({.hold = 1h}).value();
  EXPECT_TRUE(fill(300).is(Errc::column_full));
  reader.process.kill();
  scene.world.run_for(3s);
  fill(300).value();
}

TEST_F(RetainedDataset, RefusesAHoldTooManyAndReusesALineThatIsFreed) {
  std::vector<Snapshot> held;
  for (Result<Snapshot> one = theirs.snapshot({.hold = 1h}); !one.is(Errc::busy);
       one = theirs.snapshot({.hold = 1h}))
    held.push_back(*one);
  EXPECT_GE(held.size(), 32U);
  held.pop_back();
  EXPECT_TRUE(dataset.snapshot({.hold = 1h}));
}

TEST(RetainedDatasets, DeadWritersBatchDropsKeptRows) {
  at_every_crash(2, [](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer &victim = scene.join(), &heir = scene.join();
    const Dataset mine = samples(victim.table, kMinDatasetBytes), theirs = samples(heir.table, 0);
    mine.keep({.bytes = kMinDatasetBytes / 4}).value();
    for (sim::SampleId id = 0; id < 200; id += 50) append_samples(mine, id, 50).value();
    const Ids before = ids_in(theirs);
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = append_samples(mine, 200, 50); });
    theirs.drop_before(0).value();
    if (theirs.bounds()->end == 200) {
      EXPECT_EQ(ids_in(theirs), before);
    }
    EXPECT_TRUE(struck || ids_in(theirs).front() > before.front());
    return struck;
  });
}

TEST(RetainedDatasets, RevokedKeepSaysCorrupt) {
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(seed, {.peers = 3, .domains = 4, .size = 1 << 20});
      Peer &victim = scene.join(), &heir = scene.join();
      const Dataset mine = samples(victim.table, kMinDatasetBytes), theirs = samples(heir.table, 0);
      theirs.keep({.bytes = kMinDatasetBytes}).value();
      for (sim::SampleId id = 0; id < 300; id += 50) append_samples(theirs, id, 50).value();
      const auto overtake = [&] {
        scene.revoke(victim);
        for (sim::SampleId id = 300; id < 1000; id += 50) append_samples(theirs, id, 50).value();
      };
      Result<> kept;
      const bool struck =
          scene.interrupt(victim, step, overtake, [&] { kept = mine.keep({.bytes = kMinDatasetBytes / 4}); });
      EXPECT_TRUE(kept || kept.is(Errc::revoked)) << kept.error().what();
      return struck;
    });
  }
}

TEST(RetainedDatasets, AreWholeAfterACrashAtAnyStepOfADrop) {
  at_every_crash(4, [](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer &victim = scene.join(), &heir = scene.join();
    const Dataset mine = samples(victim.table, kMinDatasetBytes), theirs = samples(heir.table, 0);
    mine.keep({.bytes = kMinDatasetBytes}).value();
    for (sim::SampleId id = 0; id < 500; id += 50) append_samples(mine, id, 50).value();
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = append_samples(mine, 500, 50); });
    theirs.drop_before(0).value();
    for (sim::SampleId id = theirs.bounds()->end; id < 700; id += 50) append_samples(theirs, id, 50).value();
    EXPECT_GT(theirs.bounds()->first, 0U);
    expect_newest(theirs, 700);
    return struck;
  });
}

}  // namespace
}  // namespace fablock::test
