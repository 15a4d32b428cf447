// A direct pool that two incoherent hosts share. The west's cache is full of an earlier pool's lines.
#pragma once

#include <gmock/gmock.h>

#include "fabric/access.hpp"
#include "fabric/direct/direct_pool.hpp"
#include "fabric/life_step.hpp"
#include "fabric/locate.hpp"
#include "tests/incoherent/host.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {

using namespace detail;

class TwoHosts : public testing::Test {
 protected:
  static constexpr Seat kWestSeat = 2;
  static constexpr Life kLife = kLifeStep;
  static constexpr PoolSpec kSpec{
      .backend = Backend::direct, .seats = 4, .stripe_bytes = 6 << 20, .table_bytes = 4096};

  TwoHosts() {
    east.run([&] { create_pool(path, kSpec, false, [](Pool&) {}, {"east", "west"}); });
    EXPECT_FALSE(east.has_work_left());
  }

  std::shared_ptr<Pool> open_east() const {
    return east.run([&] { return open_pool(path, {.host = "east"}); });
  }
  std::shared_ptr<Pool> open_west() const {
    return west.run([&] { return open_pool(path, {.host = "west"}); });
  }

  const TemporaryFolder folder;
  const std::string path = folder.file("region");
  const IncoherentHost east{0}, west{0xA5};
};

}  // namespace fablock::test
