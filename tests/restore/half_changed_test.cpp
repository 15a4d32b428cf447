// A backup of a catalogue whose last change was cut short, and cannot be finished.
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

struct HalfChanged : testing::Test, Rig {};

TEST_F(HalfChanged, RuinedOriginAndKilledCreatorBlockBackup) {
  for (const std::string name : {"unlucky", "sound"})
    append_all(std::array{column(name)}, bytes(name)).value();
  constexpr unsigned kOriginBit = 3 * 64;
  const detail::Address state = detail::state_line(layout, entry("unlucky").index);
  for (const unsigned bit : {kOriginBit, kOriginBit + 8}) flip(state, bit);
  {
    const auto pool = detail::open_pool(path(), {});
    const auto fabric = pool->administer();
    detail::Root root = read_root(*fabric, layout);
    ++root.version;
    ASSERT_TRUE(root.changing());
    write_root(*fabric, layout, root);
    fabric->complete();
  }
  const std::string backup = path() + ".backup";
  const Result<BackedUp> done = open().back_up(backup);
  ASSERT_TRUE(done) << done.error().what();

  std::filesystem::rename(backup, path());
  restore();
  EXPECT_THAT(faults(), testing::IsEmpty());
  for (const std::string name : {"unlucky", "sound"}) EXPECT_EQ(rows(name), Texts{name});
}

}  // namespace
}  // namespace fablock::test
