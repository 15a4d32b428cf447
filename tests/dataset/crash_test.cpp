// A dataset's writer is killed or revoked, and its reader overtaken, at every step.
#include <set>

#include "packed/upkeep.hpp"
#include "tests/column/scene.hpp"
#include "tests/dataset/ids.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;

constexpr sim::SampleId kFirst = 400;
constexpr sim::SampleId kEnd = 426;
constexpr std::size_t kSeveralBlocks = 60;

// Leaves blocks that are about to wrap, and a log that the next append must pack.
void furnish(const Dataset& dataset) {
  append_samples(dataset, 0, 300).value();
  dataset.drop_before(300).value();
  append_samples(dataset, 300, 90).value();
  dataset.drop_before(390).value();
  append_samples(dataset, 390, 25).value();
  dataset.drop_before(kFirst).value();
  append_singly(dataset, 415, kEnd);
}

// Each fate once, since a dataset's operations have many steps.
template <class Trial>
void at_each_step(Trial&& trial, std::size_t seeds = kSanitized ? 1 : kFates.size()) {
  for (std::size_t seed = 0; seed < seeds; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(seed);
      return trial(scene, step, kFates.at(kFates.size() - 1 - seed % kFates.size()));
    });
  }
}

void expect_sound(Scene& scene) {
  const detail::DomainEntry entry = scene.entry("events");
  EXPECT_NO_THROW(detail::verify_dataset({scene.world.memory(), scene.world.layout(), entry}));
}

bool blocks_are_blank(Scene& scene) {
  const detail::DomainEntry entry = scene.entry("events");
  const detail::Ring log{scene.world.memory(), scene.world.layout(), entry};
  const auto stored = detail::StoredShape::read(log);
  const detail::Store store(log, *stored);
  std::vector<std::byte> bytes(store.capacity() * detail::kLineBytes);
  store.request(0, bytes.size());
  log.fabric.fence();
  store.load(0, bytes);
  return std::ranges::all_of(bytes, [](std::byte each) { return each == std::byte{0}; });
}

TEST(DatasetCrash, RefusedAppendKeepsDroppedRows) {
  constexpr std::size_t kOverHalf = 3000;
  Scene scene(0);
  const Dataset dataset = samples(scene.join().table, 8 * kMinDatasetBytes);
  for (int lap = 0; lap < 2; ++lap) {  // The ring starts with garbage.
    append_samples(dataset, 0, kOverHalf).value();
    dataset.drop_before(dataset.bounds()->end).value();
  }
  append_samples(dataset, 0, kOverHalf).value();
  append_singly(dataset, 0, 5);
  ASSERT_TRUE(append_samples(dataset, 0, kOverHalf).is(Errc::column_full));
  dataset.drop_before(dataset.bounds()->end).value();
  scene.world.run_for(100ms);
  EXPECT_TRUE(blocks_are_blank(scene));
}

TEST(DatasetCrash, ADropErasesWhatAWriterKilledAtAnyStepHadPacked) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Dataset next = samples(scene.join().table, kMinDatasetBytes);
    const Dataset dataset = samples(victim.table, 0);
    furnish(next);
    const bool struck =
        scene.crash(victim, step, fate, [&] { std::ignore = append_samples(dataset, kEnd, kSeveralBlocks); });
    next.drop_before(next.bounds()->end).value();
    scene.world.run_for(100ms);
    EXPECT_TRUE(blocks_are_blank(scene));
    return struck;
  });
}

TEST(DatasetCrash, AnAppendWhoseWriterIsKilledAtAnyStepIsWholeOrAbsent) {
  for (const std::size_t count : {std::size_t{1}, kSeveralBlocks}) {
    at_each_step([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
      Peer& victim = scene.join();
      const Dataset next = samples(scene.join().table, kMinDatasetBytes);
      const Dataset dataset = samples(victim.table, 0);
      furnish(next);
      bool acknowledged = false;
      const bool struck = scene.crash(victim, step, fate, [&] {
        acknowledged = append_samples(dataset, kEnd, count) && victim.process.alive();
      });
      const Ids before = ids_from(kFirst, kEnd);
      const Ids whole = ids_from(kFirst, kEnd + count);
      const Ids seen = ids_in(next);
      EXPECT_THAT(seen, AnyOf(before, whole));
      append_singly(next, 1000, 1015);
      const Ids after = ids_in(next);
      if (acknowledged || seen == whole || after != before + ids_from(1000, 1015)) {
        EXPECT_EQ(after, whole + ids_from(1000, 1015));
      }
      expect_sound(scene);
      return struck;
    });
  }
}

TEST(DatasetCrash, ADropKilledAtAnyStepTakesEveryColumnsRowsOrNoneAndLosesNoSpace) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Dataset next = samples(scene.join().table, kMinDatasetBytes);
    const Dataset dataset = samples(victim.table, 0);
    append_samples(next, 0, 300).value();
    append_singly(next, 300, 305);
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = dataset.drop_before(302); });
    const bool fits = bool(append_samples(next, 305, 300));
    EXPECT_EQ(ids_in(next), fits ? ids_from(302, 605) : ids_from(0, 305));
    expect_sound(scene);
    return struck;
  });
}

TEST(DatasetCrash, ASnapshotOfADropThatWasCutShortOutlastsTheErasureOfItsDroppedBlocks) {
  for (const RowNumber first : {250, 302}) {
    at_each_step([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
      Peer& victim = scene.join();
      const Dataset next = samples(scene.join().table, kMinDatasetBytes);
      const Dataset dataset = samples(victim.table, 0);
      append_samples(next, 0, 300).value();
      append_singly(next, 300, 305);
      const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = dataset.drop_before(first); });
      const Snapshot snapshot = next.snapshot().value();
      const RowNumber kept = snapshot.range().first;
      EXPECT_EQ(ids_in(snapshot), ids_from(kept, 305));
      next.drop_before(kept).value();
      scene.world.run_for(100ms);
      EXPECT_EQ(ids_in(snapshot), ids_from(kept, 305));
      return struck;
    });
  }
}

TEST(DatasetCrash, ACreationKilledAtAnyStepLeavesItsSchemaOrNone) {
  at_each_step([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Table table = scene.join().table;
    const bool struck = scene.crash(victim, step, fate, [&] {
      std::ignore = Dataset::open(victim.table, "events", {{"other", "int8"}}, kMinDatasetBytes);
    });
    const Result<Dataset> opened = Dataset::open(table, "events", sim::sample_schema(), kMinDatasetBytes);
    if (opened) {
      append_singly(*opened, 0, 2);
      EXPECT_EQ(ids_in(*opened), ids_from(0, 2));
    } else {
      EXPECT_TRUE(Dataset::find(table, "events")->append({1}));
    }
    return struck;
  });
}

TEST(DatasetCrash, AWriterRevokedAtAnyStepIsToldTheTruthOrGetsATokenThatTellsItAfterLapsOfTheLog) {
  std::set<std::pair<Outcome, bool>> endings;
  for (const std::size_t count : {std::size_t{1}, kSeveralBlocks}) {
    const auto trial = [&](Scene& scene, std::uint64_t step, sim::Fate) {
      Peer& victim = scene.join();
      const Dataset next = samples(scene.join().table, kMinDatasetBytes);
      const Dataset dataset = samples(victim.table, 0);
      furnish(next);
      Receipt receipt;
      const bool struck = scene.interrupt(
          victim, step, [&] { scene.revoke(victim); },
          [&] { receipt = append_samples(dataset, kEnd, count); });
      append_singly(next, 1000, 1030);
      const Outcome outcome =
          receipt.outcome == Outcome::unknown ? settle(victim.table, receipt.token).value() : receipt.outcome;
      EXPECT_EQ(ids_in(next),
                ids_from(kFirst, kEnd + (outcome == Outcome::committed ? count : 0)) + ids_from(1000, 1030));
      endings.emplace(receipt.outcome, outcome == Outcome::committed);
      return struck;
    };
    at_each_step(trial, 3 * kFates.size());  // A few seeds may not reach every ending.
  }
  EXPECT_EQ(endings.size(), 4U);
}

TEST(DatasetCrash, AReaderOvertakenAtAnyStepGetsOneMomentsRowsOrIsTold) {
  std::set<std::size_t> endings;
  at_each_step([&](Scene& scene, std::uint64_t step, sim::Fate) {
    Peer& reader = scene.join();
    const Dataset writer = samples(scene.join().table, kMinDatasetBytes);
    const Dataset dataset = samples(reader.table, 0);
    furnish(writer);
    Result<sim::NumberedSamples> seen = sim::NumberedSamples();
    const auto overtake = [&] {
      writer.drop_before(kEnd).value();
      append_samples(writer, kEnd, 300).value();
      append_singly(writer, kEnd + 300, kEnd + 320);
    };
    const bool struck = scene.interrupt(reader, step, overtake,
                                        [&] { seen = sim::read_samples(dataset.snapshot().value()); });
    endings.insert(seen.is(Errc::truncated) ? 0 : seen->size());
    for (const auto& [row, id] : seen ? *seen : sim::NumberedSamples()) EXPECT_EQ(row, RowNumber(id));
    return struck;
  });
  EXPECT_THAT(endings, testing::ElementsAre(0, kEnd - kFirst, 320));
}

}  // namespace
}  // namespace fablock::test
