// A fixture whose tests run twice: on a mapped region, and through a word server.
#pragma once

#include <gtest/gtest.h>

#include "fabric/locate.hpp"
#include "server/server.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {

namespace word = detail::word;

inline constexpr std::chrono::seconds kPatience{60};  // It only turns a hang into a failure.

class RegionTest : public testing::TestWithParam<std::string> {
 protected:
  RegionTest() {
    if (GetParam() == "tcp")
      server_.emplace(word::ServerOptions{.region = file_.path(), .memory = true, .threads = 2});
  }

  std::string region() const { return server_ ? server_->url() : file_.path(); }
  Table open() const { return Table::open(region()).value(); }

  void revoke(Identity identity) const {
    const auto pool = detail::open_pool(region(), {});
    ASSERT_TRUE(eventually([&] {
      pool->revoke(identity.seat, {.life = identity.life, .cause = detail::Cause::by_operator});
      return pool->revoked_through(identity.seat) >= identity.life;
    }));
  }

 private:
  TemporaryRegion file_;
  std::optional<word::StripeServer> server_;
};

#define FABLOCK_ON_EVERY_REGION(Suite)                                  \
  INSTANTIATE_TEST_SUITE_P(On, Suite, testing::Values("mapped", "tcp"), \
                           [](const auto& each) { return each.param; })

}  // namespace fablock::test
