#include "server/io/threaded_loop.hpp"

#include <gtest/gtest.h>

#include <future>

namespace fablock::detail::server {
namespace {

TEST(ThreadedLoop, RunsAChainOfItsOwnStepsAheadOfACrowdOfClients) {
  constexpr int kClients = 1000;
  int served = 0, served_before_commit = 0;
  std::promise<void> all_served;
  ThreadedLoop loop;
  loop.post([&] { loop.post([&] { loop.post([&] { served_before_commit = served; }); }); });
  for (int client = 0; client < kClients; ++client) loop.dispatch([&] { ++served; }, Precedence::main);
  loop.dispatch([&] { all_served.set_value(); }, Precedence::main);
  loop.start();
  all_served.get_future().wait();
  loop.stop();
  EXPECT_EQ(served, kClients);
  EXPECT_GT(served_before_commit, 0);
  EXPECT_LT(served_before_commit, kClients / 5);
}

TEST(ThreadedLoop, RunsALocksStepAheadOfABacklogOfParcels) {
  constexpr int kParcels = 1000;
  int taken = 0, taken_before_lock = 0;
  std::promise<void> all_taken;
  ThreadedLoop loop;
  for (int parcel = 0; parcel < kParcels; ++parcel) loop.post([&] { ++taken; }, Precedence::parcels);
  loop.post([&] { all_taken.set_value(); }, Precedence::parcels);
  loop.post([&] { taken_before_lock = taken; }, Precedence::main);
  loop.start();
  all_taken.get_future().wait();
  loop.stop();
  EXPECT_EQ(taken, kParcels);
  EXPECT_EQ(taken_before_lock, 0);
}

}  // namespace
}  // namespace fablock::detail::server
