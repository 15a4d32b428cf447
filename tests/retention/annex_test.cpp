// Where annexes lie, and what the older features do with one.
#include "column/annex.hpp"

#include "column/owner.hpp"
#include "region/annex_space.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::Each;
using testing::IsEmpty;

Layout layout_of(std::uint32_t domains, std::uint64_t size, std::uint32_t stripes = 1) {
  return Layout({.seats = 64, .domains = domains, .stripes = stripes, .size = size, .dead_after = 1s});
}

TEST(AnnexSpace, GivesEveryColumnTheLargestAnnexWithTheDefaultSizes) {
  const FormatOptions usual;
  for (const std::uint32_t stripes : {1, 3, 8}) {
    const Layout layout = layout_of(usual.domains, usual.size, stripes);
    EXPECT_EQ(place_among_annexes(layout, kFullAnnexScale, usual.domains).size, kLargestAnnexBytes);
  }
}

TEST(AnnexSpace, LaysThemEndToEndWithinItsPages) {
  for (const std::uint32_t domains : {1, 4, 5, 33, 4096}) {
    for (std::uint64_t size = 64 << 20; size <= std::uint64_t{1} << 38; size *= 8) {
      for (const std::uint32_t scale : {0U, 3U, kFullAnnexScale}) {
        const Layout layout = layout_of(domains, size);
        Extent last{0, 0};
        for (DomainIndex index = 1; index <= domains; ++index) {
          const Extent place = place_among_annexes(layout, scale, index);
          ASSERT_EQ(place.address, last.address + last.size);
          ASSERT_TRUE(place.size % kLineBytes == 0 && (place.size == 0 || place.size >= kSmallestAnnexBytes));
          last = place;
        }
        EXPECT_LE(last.address + last.size, bytes_of_annexes(layout, scale));
      }
    }
  }
}

class Annexes : public testing::Test {
 protected:
  Annexes() {
    const Column column = rig.column("events");
    column.append(bytes("row")).value();
    Guard guard = column.domain().lock().value();
    place = as_owner(guard, [](Owner& owner) { return owner.make_annex(); })->sources.address;
    rig.put_back({place, contents});
  }

  std::vector<std::byte> stored() const { return rig.copy(place, kLineBytes).second; }
  bool has_annex() const {
    const inspect::Region region(rig.path());
    const DomainEntry entry = rig.entry("events");
    return Ring{*region.fabric, rig.layout, entry}.read_head_line().has_annex;
  }
  void damage_head() const { rig.zero(head_line(rig.layout, rig.entry("events").index)); }

  Rig rig;
  Address place = 0;
  const std::vector<std::byte> contents = std::vector(kLineBytes, std::byte{7});
};

TEST_F(Annexes, OutlastAGrowthABackupAndARestore) {
  rig.column("events").domain().grow(8 * Rig::kPage).value();
  rig.open().back_up(rig.path() + ".copy").value();
  std::filesystem::rename(rig.path() + ".copy", rig.path());
  EXPECT_THAT(rig.restore().losses, IsEmpty());
  EXPECT_TRUE(has_annex());
  EXPECT_EQ(stored(), contents);
}

TEST_F(Annexes, AreFoundAgainByARestoreWithNoHeadLineAndNoLineOfOffices) {
  damage_head();
  rig.zero(office_space_line(rig.layout, 0));
  rig.restore();
  EXPECT_TRUE(has_annex());
  EXPECT_EQ(stored(), contents);
}

TEST_F(Annexes, AreErasedWithTheirColumnsAndNotInherited) {
  rig.open().remove("events").value();
  EXPECT_THAT(stored(), Each(std::byte{0}));
  rig.column("events");
  EXPECT_FALSE(has_annex());
}

TEST_F(Annexes, OutlastTheTruncationThatCuresADamagedHead) {
  rig.zero(place);
  damage_head();
  Guard guard = rig.column("events").domain().lock().value();
  truncate(guard).value();
  EXPECT_TRUE(has_annex());
}

}  // namespace
}  // namespace fablock::test
