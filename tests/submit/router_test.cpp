// The choice of a way, as a table.
#include "submit/router.hpp"

#include <gtest/gtest.h>

namespace fablock::detail {
namespace {

using Holder = Situation::Holder;

struct Choice {
  const char* name;
  Situation situation;
  Way way;
};

const std::vector<Choice> kChoices{
    {"a submit on memory", {}, Way::brief_visit},
    {"turned away", {.tried = true, .turned_away = true}, Way::brief_visit},
    {"brief tries will not do", {.tried = true, .must_queue = true}, Way::patient_visit},
    {"a bound submit on memory", {.may_offer = false}, Way::brief_visit},
    {"no guess on memory", {.may_be_served = true}, Way::brief_visit},

    {"an append", {.blocking = true}, Way::callers_visit},
    {"an append that was turned away", {.blocking = true, .turned_away = true}, Way::brief_visit},
    {"the same, but bound", {.blocking = true, .may_offer = false, .turned_away = true}, Way::callers_visit},
    {"the same, under a lock with no offers",
     {.lock_can_serve = false, .blocking = true, .turned_away = true},
     Way::callers_visit},
    {"the same, for too long",
     {.blocking = true, .turned_away = true, .must_queue = true},
     Way::callers_visit},

    {"the office beats a holder", {.office_accepts = true, .holder = Holder::clean}, Way::office},

    {"a holder serves", {.holder = Holder::clean}, Way::offer},
    {"an append is offered too", {.blocking = true, .holder = Holder::clean}, Way::offer},
    {"an offer beats the queue", {.holder = Holder::clean, .must_queue = true}, Way::offer},
    {"a bound row is not offered", {.may_offer = false, .holder = Holder::clean}, Way::brief_visit},
    {"nor is a large one", {.fits_mailbox = false, .holder = Holder::clean}, Way::brief_visit},
    {"a dirty holder", {.holder = Holder::dirty}, Way::offer},
    {"it cannot clear the notice", {.marks_clean = true, .holder = Holder::dirty}, Way::brief_visit},
    {"there is none to clear", {.marks_clean = true, .holder = Holder::clean}, Way::offer},

    {"a first submit over a network", {.over_network = true}, Way::first_visit},
    {"a second try", {.over_network = true, .tried = true}, Way::patient_visit},
    {"a bound submit waits at once", {.over_network = true, .may_offer = false}, Way::patient_visit},
    {"one that must queue", {.over_network = true, .must_queue = true}, Way::patient_visit},
    {"an append over a network",
     {.over_network = true, .blocking = true, .turned_away = true},
     Way::callers_visit},
    {"somebody may serve", {.over_network = true, .may_be_served = true}, Way::look_for_holder},
    {"an append looks too",
     {.over_network = true, .blocking = true, .may_be_served = true},
     Way::look_for_holder},
    {"no mailboxes are known",
     {.over_network = true, .fits_mailbox = false, .may_be_served = true},
     Way::first_visit},
    {"it has looked enough",
     {.over_network = true, .may_be_served = true, .must_queue = true},
     Way::patient_visit},
    {"a known holder is not looked for",
     {.over_network = true, .marks_clean = true, .holder = Holder::dirty, .may_be_served = true},
     Way::first_visit},

    {"an added path comes first", {.preferred_path_accepts = true, .holder = Holder::clean}, Way::preferred},
};

TEST(Router, ChoosesAsTheTableSays) {
  for (const auto& [name, situation, way] : kChoices) EXPECT_EQ(choose_way(situation), way) << name;
}

// What the paths rely on.
TEST(Router, GivesNoPathAJobThatItCannotCarry) {
  for (const Holder holder : {Holder::none, Holder::clean, Holder::dirty}) {
    for (unsigned bits = 0; bits < 1U << 12; ++bits) {
      const auto bit = [&](int place) { return (bits >> place & 1) != 0; };
      const Situation is{bit(0),  bit(1), bit(2), bit(3), bit(4), bit(5), bit(6),
                         bit(11), holder, bit(7), bit(8), bit(9), bit(10)};
      const Way way = choose_way(is);
      EXPECT_EQ(way == Way::preferred, is.preferred_path_accepts) << bits;
      EXPECT_EQ(way == Way::office, is.office_accepts && !is.preferred_path_accepts) << bits;
      EXPECT_TRUE(way != Way::offer || holder != Holder::none) << bits;
      EXPECT_TRUE((way != Way::offer && way != Way::look_for_holder) || (is.may_offer && is.fits_mailbox))
          << bits;
      EXPECT_TRUE(way != Way::callers_visit || is.blocking) << bits;
      EXPECT_TRUE(way != Way::brief_visit || !is.over_network) << bits;
      EXPECT_TRUE((way != Way::first_visit && way != Way::look_for_holder) || is.over_network) << bits;
    }
  }
}

}  // namespace
}  // namespace fablock::detail
