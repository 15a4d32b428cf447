// The choice of a way, as a table.
#include "submit/place.hpp"

#include <gtest/gtest.h>

namespace fablock::detail {
namespace {

struct Choice {
  const char* name;
  Situation situation;
  Way way;
};

const std::vector<Choice> kChoices{
    {"a submit on memory", {.may_share_a_task = true}, Way::brief_visit},
    {"a second try, or a bound submit", {}, Way::brief_visit},
    {"brief tries will not do", {.must_queue = true}, Way::patient_visit},
    {"an append", {.blocking = true}, Way::callers_visit},
    {"an append that must queue", {.blocking = true, .must_queue = true}, Way::callers_visit},
    {"the office comes first", {.office_accepts = true, .blocking = true, .must_queue = true}, Way::office},

    {"a first submit over a network", {.over_network = true, .may_share_a_task = true}, Way::first_visit},
    {"a second try, or a bound submit, over a network", {.over_network = true}, Way::patient_visit},
    {"one that must queue",
     {.over_network = true, .must_queue = true, .may_share_a_task = true},
     Way::patient_visit},
    {"an append over a network", {.over_network = true, .blocking = true}, Way::callers_visit},
};

TEST(Place, ChoosesAsTheTableSays) {
  for (const auto& [name, situation, way] : kChoices) EXPECT_EQ(place(situation), way) << name;
}

// What the paths rely on.
TEST(Place, GivesNoPathAJobThatItCannotCarry) {
  for (unsigned bits = 0; bits < 1U << sizeof(Situation); ++bits) {
    const auto bit = [&](int number) { return (bits >> number & 1) != 0; };
    const Situation is{bit(0), bit(1), bit(2), bit(3), bit(4)};
    const Way way = place(is);
    EXPECT_EQ(way == Way::office, is.office_accepts) << bits;
    EXPECT_TRUE(way != Way::callers_visit || is.blocking) << bits;
    EXPECT_TRUE(way != Way::brief_visit || !is.over_network) << bits;
    EXPECT_TRUE(way != Way::first_visit || is.over_network) << bits;
  }
}

}  // namespace
}  // namespace fablock::detail
