#include "fabric/direct/machine.hpp"

#include <gtest/gtest.h>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

TEST(Machine, ACloneIsToldByItsFirmwareOrElseByItsNetworkCard) {
  const std::uint64_t original = Machine{"alpha", "id 1", "card 1"}.word();
  EXPECT_FALSE((Machine{"alpha", "id 2", "card 1"}.has_word(original)));
  EXPECT_FALSE((Machine{"alpha", "", "card 2"}.has_word(original)));
  EXPECT_FALSE((Machine{"beta", "id 1", "card 1"}.has_word(original)));
}

TEST(Machine, KnowsItselfAsAnotherUserOrWithANewCard) {
  const Machine as_root{"alpha", "id 1", "card 1"}, as_user{"alpha", "", "card 1"};
  EXPECT_TRUE(as_user.has_word(as_root.word()));
  EXPECT_TRUE(as_root.has_word(as_user.word()));
  EXPECT_TRUE((Machine{"alpha", "id 1", "card 2"}.has_word(as_root.word())));
}

TEST(Machine, KnowsASeatThatHasOnlyItsName) {
  const Machine machine{"alpha", "id 1", "card 1"};
  EXPECT_TRUE(machine.has_word(Machine{machine.name}.word()));
  EXPECT_TRUE(machine.has_word(hash(std::span(machine.name))));
}

}  // namespace
}  // namespace fablock::detail
