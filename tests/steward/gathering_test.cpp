#include "steward/gathering.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// Of the first of so many stewards, once they have all settled.
double gathering_ms(MachineStewards& machine, int stewards, std::uint32_t senders, double rows_of_each) {
  std::deque<Gathering> all;
  while (std::ssize(all) < stewards) all.emplace_back(&machine);
  for (int sample = 0; sample < 50; ++sample) {
    for (Gathering& each : all) each.note_load(senders, rows_of_each);
  }
  return static_cast<double>(all.front().length() / 1.0ms);
}

TEST(Gathering, GivesASmallMachineNoMorePassesForHavingMoreStripes) {
  MachineStewards machine{4};
  EXPECT_NEAR(gathering_ms(machine, 1, 256, 300'000), 6, 0.01);
  EXPECT_NEAR(gathering_ms(machine, 2, 256, 150'000), 12, 0.01);
  EXPECT_NEAR(gathering_ms(machine, 1, 256, 10'000), 1.5, 0.01);
  EXPECT_NEAR(gathering_ms(machine, 4, 256, 2'500), 6, 0.01);
  EXPECT_EQ(machine.with_a_crowd, 0);
  EXPECT_EQ(machine.rows_a_second, 0);
}

TEST(Gathering, NeverOutlastsTheSendersStep) {
  MachineStewards machine{4};
  EXPECT_NEAR(gathering_ms(machine, 8, 64, 50'000), 4, 0.01);
}

TEST(Gathering, IsBriefForAFewSendersAndOnALargeMachine) {
  MachineStewards small{2}, large{32};
  EXPECT_LT(gathering_ms(small, 8, 4, 1'000), 0.01);
  EXPECT_LT(gathering_ms(large, 2, 64, 10'000), 0.5);
}

}  // namespace
}  // namespace fablock::detail
