// The overlay on which a restore is rehearsed, and what a rehearsal does not take for a loss. Rig::restore()
// holds every other test's rehearsal against the restore itself.
#include <random>

#include "restore/overlay.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::IsEmpty;

TEST(Patches, ShowWhatAnArrayWould) {
  std::mt19937 chance(1);
  const std::vector<std::byte> under(1024, std::byte{0xff});
  std::vector<std::byte> model = under;
  Patches patches;
  for (int step = 0; step < 5000; ++step) {
    const Address begin = chance() % model.size();
    const std::span part =
        std::span(model).subspan(begin, chance() % std::min(model.size() - begin + 1, 99UL));
    if (step % 3 == 0) {
      std::ranges::fill(part, std::byte{0});
      patches.put_zeros({begin, begin + part.size()});
    } else if (step % 3 == 1) {
      std::ranges::generate(part, [&] { return static_cast<std::byte>(1 + chance() % 254); });
      patches.put(begin, part);
    }
    std::vector<std::byte> shown(under.begin() + begin, under.end());
    patches.apply(begin, shown);
    ASSERT_TRUE(std::ranges::equal(shown, std::span(model).subspan(begin)));
    const Address written = patches.next_written({begin, model.size()}).begin;
    for (Address at = begin; at < written; ++at)
      ASSERT_TRUE(model[at] == std::byte{0} || model[at] == under[at]);
  }
}

void abandon_a_draft(Guard& guard) { ASSERT_FALSE(Draft(guard, bytes("drafted")).error()); }

TEST(Rehearsal, TakesNoRowForLostThatALaterRecordRulesOut) {
  Rig rig;
  rig.column("x").append(bytes("kept")).value();
  const Address record = rig.layout.domain(rig.entry("x").index).record();
  Rig::Copy while_held;
  {
    Guard guard = rig.column("x").domain().lock().value();
    append(guard, bytes("also kept")).value();
    abandon_a_draft(guard);
    while_held = rig.copy(record, kLineBytes);
  }
  EXPECT_THAT(rig.foresee_losses(), IsEmpty());
  // Now its owner may have gone on to commit it.
  rig.put_back(while_held);
  EXPECT_TRUE(names(rig.restore(), "x"));
}

TEST(Rehearsal, TakesNothingForLostThatDeletionsAndGrowthsLeave) {
  Rig rig(Rig::shape(2));
  for (const char* name : {"a", "b", "c", "d"}) rig.column(name).append(bytes(name)).value();
  rig.open().domain("plain", Rig::kPage)->lock()->write(0, bytes("bytes")).value();
  rig.open().find("a")->grow(8 * Rig::kPage).value();
  rig.open().remove_all(Texts{"b", "plain"}).value();
  EXPECT_THAT(rig.restore().losses, IsEmpty());
}

}  // namespace
}  // namespace fablock::test
