// What a backup, a restore and a check make of retention.
#include "catalogue/catalogue.hpp"
#include "fablock/dataset.hpp"
#include "retention/marks.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RetentionLines lines_of(const Rig& rig, const std::string& name) {
  const inspect::Region region(rig.path());
  return retention_lines({*region.fabric, rig.layout, rig.entry(name)}).value();
}

// A peer marks its rows as it leaves.
TEST(RestoredRetention, HasItsLimitsAndNoMarkAmongLostRows) {
  Rig rig;
  const Retention wanted{.bytes = 2048, .age = 1h};
  rig.column("events").keep(wanted).value();
  rig.column("events").append(bytes("kept")).value();
  const Rig::Copy older = rig.copy_stripe();
  rig.column("events").append(bytes("lost")).value();
  const AddressRange marks = lines_of(rig, "events").marks();
  const Rig::Copy newer_marks = rig.copy(marks.begin, marks.end - marks.begin);
  rig.put_back(older);
  rig.put_back(newer_marks);
  rig.restore();

  const Column column = rig.column("events");
  EXPECT_EQ(*column.retention(), wanted);
  const inspect::Region region(rig.path());
  const TimeMarks found(*region.fabric, lines_of(rig, "events"),
                        read_region_clock(*region.fabric, rig.layout));
  ASSERT_THAT(found.all(), testing::Not(IsEmpty()));
  column.append(bytes("new")).value();
  for (const TimeMark& mark : found.all())
    EXPECT_THAT(texts_of(column, {.from = mark.position}), ElementsAre("new"));
}

TEST(RestoredRetention, ExpiryAfterRestoreFailsCaughtUpReader) {
  Rig rig;
  Dataset::open(rig.open(), "events", {{"id", "int64"}}, 16 << 10)->append({1}).value();
  rig.restore();

  const Dataset dataset = Dataset::find(rig.open(), "events").value();
  dataset.drop_before(5).value();  // As the expiry of a mark among lost rows does.
  EXPECT_EQ(dataset.snapshot()->count().value(), 0U);
  EXPECT_TRUE(dataset.snapshot({.from = 1}));
}

TEST(RestoredRetention, HasNoHolderAndNoTimekeeper) {
  Rig rig;
  {
    const Table table = rig.open();
    const Dataset dataset = Dataset::open(table, "events", {{"id", "int64"}}, 16 << 10).value();
    dataset.keep({}).value();
    dataset.append({1}).value();
    const Snapshot held = dataset.snapshot({.hold = 1h}).value();
    table.back_up(rig.path() + ".copy").value();
  }
  std::filesystem::rename(rig.path() + ".copy", rig.path());
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_EQ(read_region_clock(*inspect::Region(rig.path()).fabric, rig.layout).keeper, SeatedLife{});
  EXPECT_THAT(rig.copy(lines_of(rig, "events").holds().begin, kLineBytes).second,
              testing::Each(std::byte{0}));
  EXPECT_TRUE(Dataset::find(rig.open(), "events")->drop_before(1));
}

TEST(DamagedRetention, IsNamedByACheck) {
  const Rig rig;
  rig.column("events").keep({.bytes = 2048}).value();
  rig.column("events").append(bytes("row")).value();
  EXPECT_THAT(rig.faults(), IsEmpty());
  for (const unsigned bit : {0, 256}) rig.flip(lines_of(rig, "events").policy(), bit);
  EXPECT_THAT(rig.faults(), ElementsAre(HasSubstr("retention policy of 'events' is damaged")));
}

}  // namespace
}  // namespace fablock::test
