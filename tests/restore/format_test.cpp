// A table that replaces another starts above it.
#include <gtest/gtest.h>

#include "column/gaps.hpp"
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

}  // namespace
}  // namespace fablock::test
