// A dataset whose log comes to a multiple of the restores' grid by ordinary work.
#include "catalogue/foreign_jumps.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

struct LogAtTheGrid : testing::Test, Rig {
  // A new domain starts at the floor, as if one that was removed had come so far.
  LogAtTheGrid() {
    const auto pool = detail::open_pool(path(), {});
    const auto fabric = pool->administer();
    detail::Root root = read_root(*fabric, layout);
    root.position_floor = detail::kGapGrid - 300;
    write_root(*fabric, layout, root);
    fabric->complete();
  }
};

TEST_F(LogAtTheGrid, SkipsNumbersButNoRowAndNoReaderHearsOfALoss) {
  const Dataset events = samples(open(), 64 << 10);
  RowNumber next = events.bounds()->end;
  int jumps = 0;
  for (sim::SampleId id = 0; id < 400; ++id) {
    append_singly(events, id, id + 1);
    const Snapshot news = events.snapshot({.from = next}).value();
    ASSERT_EQ(ids_in(news), Ids{id});
    const RowNumber number = sim::read_samples(news).value().front().first;
    ASSERT_TRUE(number == next || number == detail::kGapGrid) << number;
    jumps += number != std::exchange(next, number + 1) ? 1 : 0;
  }
  EXPECT_EQ(jumps, 1);
  EXPECT_EQ(ids_in(events), ids_from(0, 400));
  EXPECT_THAT(faults(), testing::IsEmpty());
}

}  // namespace
}  // namespace fablock::test
