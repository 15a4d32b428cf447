#include "server/io/threaded_loop.hpp"

#include <gtest/gtest.h>

#include <future>

namespace fablock::detail::server {
namespace {

TEST(ThreadedLoop, RunsAChainOfItsOwnStepsAheadOfACrowdOfClients) {
  constexpr int kClients = 1000;
  int served = 0, served_before_commit = 0;
  std::promise<void> all_served;
  ThreadedLoop loop(1);
  loop.post([&] { loop.post([&] { loop.post([&] { served_before_commit = served; }); }); });
  for (int client = 0; client < kClients; ++client) loop.dispatch_in_turn([&] { ++served; });
  loop.dispatch_in_turn([&] { all_served.set_value(); });
  loop.start();
  all_served.get_future().wait();
  loop.stop();
  EXPECT_EQ(served, kClients);
  EXPECT_GT(served_before_commit, 0);
  EXPECT_LT(served_before_commit, kClients / 5);
}

}  // namespace
}  // namespace fablock::detail::server
