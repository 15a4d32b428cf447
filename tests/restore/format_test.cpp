// A table that replaces another starts above it.
#include <gtest/gtest.h>

#include "column/gaps.hpp"
#include "fablock/dataset.hpp"
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "region/header.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace detail;

// Nothing says how many grants that record had seen, so it gets a restore's margin.
TEST(ForcedFormat, ForcedInitSkipsDamagedRecord) {
  const TemporaryRegion region(small_table());
  region.open().domain("hot").value().lock().value();
  {
    const std::shared_ptr<Pool> pool = open_pool(region.path(), {});
    const std::unique_ptr<Fabric> fabric = pool->administer();
    post_line(*fabric, read_layout(*fabric, pool->spec()).domain(1).record(), {1, 2, 3, 4, 5, 6, 7, 8});
    fabric->complete();
  }
  FormatOptions again = small_table();
  again.overwrite = true;
  Table::format(region.path(), again).value();
  EXPECT_GE(region.open().domain("hot").value().lock()->epoch(), kLeastRestoredEpoch);
}

// Rows that are appended during the format have a margin of 2^32, so it must start from the rows' end.
TEST(ForcedFormat, ForcedInitReusesRowNumbers) {
  const TemporaryRegion region(small_table());
  const auto open = [&] { return Dataset::open(region.open(), "set", {{"n", "null"}}, 1 << 16).value(); };
  constexpr std::int64_t kRows = 100'000;
  ArrowArray nulls{};
  nulls.length = kRows;
  nulls.release = [](ArrowArray*) {};
  ArrowArray batch = nulls;
  ArrowArray* column = &nulls;
  const void* no_bitmap = nullptr;
  nulls.null_count = kRows;
  batch.n_buffers = batch.n_children = 1;
  batch.buffers = &no_bitmap;
  batch.children = &column;
  ArrowSchema schema;
  export_schema(open().schema(), schema).value();
  open().append(schema, batch).value();
  schema.release(&schema);
  FormatOptions again = small_table();
  again.overwrite = true;
  Table::format(region.path(), again).value();
  EXPECT_GE(open().bounds()->first, kRows + (RowNumber{1} << 32));
}

}  // namespace
}  // namespace fablock::test
