// Behind servers a steward packs its datasets, and keeps them within their limits, by itself.
#include "capacity/backup.hpp"
#include "fablock/source.hpp"
#include "packed/drops.hpp"
#include "packed/upkeep.hpp"
#include "submit/submitter.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/retention/scene.hpp"
#include "tests/steward/steward_scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

constexpr std::uint64_t kSize = 256 << 10;  // Its log takes about 120 of these rows.

// A dataset whose rows can be found among the region's bytes.
class DatasetScene {
 public:
  explicit DatasetScene(std::uint64_t seed = 1) : scene({.seed = seed, .servers = sim::ServerOptions{}}) {
    detail::Submitter::of(detail::Access::peer(scene.owner.table)).offices.use_for_every_row();
    scene.world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t) { ++marks[branch]; });
  }

  static std::string text_of(std::uint64_t number) { return detail::text("<row ", number, ">"); }

  void submit(std::uint64_t count, std::uint64_t at_once = 20) {
    for (const std::uint64_t end = next + count; next < end;) {
      dataset.submit({static_cast<std::int64_t>(next), text_of(next)}).value();
      if (++next % at_once == 0 || next == end) flush(scene.owner.table).value();
    }
  }
  void trickle(int rows) {
    for (; rows > 0; --rows) submit(1), scene.world.run_for(100ms);
  }

  // Gives the number that follows the last row's.
  static RowNumber expect_rows_of(const Snapshot& snapshot) {
    RowNumber number = snapshot.range().first;
    Scan scan = snapshot.scan();
    while (const std::optional<Batch> batch = scan.next().value()) {
      for (std::size_t row = 0; row < batch->size(); ++row, ++number)
        EXPECT_EQ(batch->text(1, row), text_of(number));
    }
    return number;
  }
  // Gives the first row's number.
  RowNumber expect_newest_rows() {
    const Snapshot snapshot = dataset.snapshot().value();
    const RowNumber first = snapshot.range().first;
    EXPECT_EQ(expect_rows_of(snapshot), next);
    EXPECT_EQ(detail::verify_dataset(ring()).rows, next - first);
    return first;
  }
  bool region_has_row(std::uint64_t number) {
    std::string stored(entry.extent.size, '\0');
    scene.world.memory().load(entry.extent.address, std::as_writable_bytes(std::span(stored)));
    return stored.find(text_of(number)) != std::string::npos;
  }
  detail::Ring ring() { return {scene.world.memory(), scene.world.layout(), entry}; }
  int locked_upkeep() {
    return marks["dataset.pack"] + marks["dataset.dropped"] + marks["retention.dropped_blocks"];
  }

  std::map<std::string_view, int> marks;
  StewardScene scene;
  const Dataset dataset =
      Dataset::open(scene.owner.table, "events", {{"id", "int64"}, {"text", "string"}}, kSize).value();
  const detail::DomainEntry entry = find_domain(scene.world.memory(), scene.world.layout(), "events").value();
  std::uint64_t next = 0;
};

class StewardsDataset : public testing::Test, protected DatasetScene {
 protected:
  TestSteward& steward = scene.start_steward();
};

TEST_F(StewardsDataset, IsPackedWithNoBounceAndNoLock) {
  submit(2000);
  EXPECT_EQ(expect_newest_rows(), 0U);
  EXPECT_GE(marks["steward.packed"], 2);  // How often depends on the timing of the passes.
  EXPECT_EQ(locked_upkeep(), 0);
  EXPECT_EQ(steward.counts().bounces, 0U);
}

TEST_F(StewardsDataset, TakesABacklogOfManyLogs) {
  submit(5000, 5000);
  expect_newest_rows();
  EXPECT_EQ(locked_upkeep(), 0);
}

TEST_F(StewardsDataset, TakesAnAppendThatHasADeadline) {
  submit(1);
  const std::uint64_t before = steward.counts().rows;
  EXPECT_TRUE(dataset.append({1, text_of(next++)}, 10s));
  EXPECT_EQ(steward.counts().rows, before + 1);
  expect_newest_rows();
}

TEST_F(StewardsDataset, SaysWhenItIsFullAndGoesOnAfterADrop) {
  Receipt receipt;
  while ((receipt = dataset.append({static_cast<std::int64_t>(next), text_of(next)}))) ++next;
  EXPECT_TRUE(receipt.is(Errc::column_full));
  dataset.drop_before(next / 2).value();
  marks.clear();
  submit(1000);
  expect_newest_rows();
  EXPECT_GT(marks["steward.packed"], 0);
}

TEST_F(StewardsDataset, KeepsToALimitOfBytesOrToItsRing) {
  std::vector<std::uint64_t> kept;
  for (const std::uint64_t limit : {kSize / 8, 2 * kSize}) {
    dataset.keep({.bytes = limit}).value();
    marks.clear();
    submit(limit < kSize ? 4000 : 14'000, 100);
    scene.world.run_for(10ms);
    const RowNumber first = expect_newest_rows();
    EXPECT_GT(marks["steward.dropped"], 0);
    EXPECT_EQ(locked_upkeep(), 0);
    EXPECT_FALSE(region_has_row(first - 1));
    kept.push_back(next - first);
  }
  EXPECT_NEAR(static_cast<double>(kept[1]) / static_cast<double>(kept[0]), 7, 1.5);
}

TEST_F(StewardsDataset, DropsOldRowsAndErasesThemFromItsLog) {
  dataset.keep({.age = 1s}).value();
  trickle(40);
  const RowNumber first = expect_newest_rows();
  EXPECT_GE(first, 10U);
  EXPECT_LE(first, 31U);
  EXPECT_FALSE(region_has_row(0));
  EXPECT_TRUE(region_has_row(next - 1));
  EXPECT_EQ(locked_upkeep() + marks["retention.expired"], 0);
}

TEST_F(StewardsDataset, SparesAHeldSnapshot) {
  dataset.keep({.bytes = kSize / 8}).value();
  submit(500);
  const Snapshot held = dataset.snapshot({.hold = 1h}).value();
  submit(3000, 100);
  EXPECT_EQ(expect_newest_rows(), 0U);
}

TEST_F(StewardsDataset, KeepsTheOffsetOfASourceWhoseRowsLeaveTheLog) {
  const Dataset::Source quiet = dataset.source("quiet").value();
  submit(500);
  quiet.append({0, text_of(next++)}, 7).value();
  submit(1000);
  EXPECT_THAT(*dataset.sources(), testing::ElementsAre(SourceInfo{"quiet", 7}));
  EXPECT_EQ(locked_upkeep(), 0);
}

TEST_F(StewardsDataset, KeepsTheOffsetOfASourceWhoseLooseRowsExpire) {
  dataset.keep({.age = 100ms}).value();
  const Dataset::Source quiet = dataset.source("quiet").value();
  quiet.append({0, text_of(next++)}, 7).value();
  trickle(20);
  EXPECT_GT(expect_newest_rows(), 0U);
  EXPECT_THAT(*dataset.sources(), testing::ElementsAre(SourceInfo{"quiet", 7}));
  EXPECT_EQ(locked_upkeep(), 0);
}

TEST_F(StewardsDataset, IsBackedUpWholeWhileItIsPackedAndDropsRows) {
  dataset.keep({.bytes = kSize / 8}).value();
  submit(2000, 100);
  bool running = true;
  auto writer = scene.owner.process.async([&] {
    while (running) submit(40);
  });
  const Table copier = scene.world.start_process().open().value();
  detail::Peer& peer = detail::Access::peer(copier);
  for (int copy = 0; copy < 6; ++copy, scene.world.run_for(copy * 1ms)) {
    const TemporaryFolder folder;
    const std::uint64_t least = next - 20;
    write_backup(folder.file("copy"), peer.pool(), scene.world.layout(),
                 [&](detail::Pool& target) { return back_up_table(peer, target, detail::kNever); });
    const Snapshot snapshot = DatasetReader::open(folder.file("copy"), "events")->snapshot().value();
    EXPECT_GE(expect_rows_of(snapshot), least);
  }
  running = false;
  writer.get();
}

TEST(StewardsDatasetCrash, AnySuccessorGoesOnWithEveryRow) {
  DatasetScene its;
  its.dataset.keep({.bytes = kSize / 8}).value();
  for (int death = 0; death < 30; ++death) {
    TestSteward& steward = its.scene.start_steward();
    its.scene.world.at(its.scene.world.now() + 2ms + death * 170us, [&] { its.scene.crash(steward); });
    its.submit(300, 100);
    its.scene.world.run_for(10ms);
    its.expect_newest_rows();
  }
  EXPECT_GT(its.marks["steward.packed"], 10);
}

// The timekeeper finishes it, though no more rows come.
TEST(StewardsDatasetCrash, ADropThatItsDeathCutsShortIsErased) {
  DatasetScene its;
  TestSteward& steward = its.scene.start_steward();
  its.dataset.keep({.age = 1s}).value();
  its.scene.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    if (branch == "steward.dropped") its.scene.crash(steward);
  });
  its.submit(1);
  const Column other = its.scene.owner.column("other");
  while (steward.process.alive()) other.append(bytes("")).value(), its.scene.world.run_for(200ms);
  ASSERT_TRUE(its.region_has_row(0));
  its.scene.world.run_for(3s);
  EXPECT_FALSE(its.region_has_row(0));
}

}  // namespace
}  // namespace fablock::test
