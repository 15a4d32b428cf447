// Where offices lie, and what they take from domains.
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "tests/office/scene.hpp"

namespace fablock::test {
namespace {

// The start and the size of each part of an office, in order.
std::vector<Extent> parts_of(const OfficeMap& map) {
  const std::uint64_t seats = map.seats(), lines = seats * kLineBytes;
  return {{map.term(), kLineBytes},
          {map.flag(0), lines + kLineBytes},
          {map.requests(0), lines},
          {map.opening(0), lines},
          {map.farewell(0), lines},
          {map.cursor(0), seats * OfficeMap::kCursorBytes},
          {map.seal(0, 0), lines * OfficeMap::kWindow},
          {map.journal(), map.journal_bytes()},
          {map.verdicts(0), seats * map.verdict_bytes()},
          {map.kept(0), seats * map.kept_bytes()},
          {map.head(0), lines},
          {map.ring(0), seats * map.ring_bytes()}};
}

TEST(OfficeSpace, HasRoomForEveryPartAndLeavesRoomForEveryDefaultDomain) {
  int with_offices = 0;
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 20 : 100); ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    sim::World world({.seed = seed});
    const auto up_to = [&](std::uint32_t most) { return static_cast<std::uint32_t>(1 + world.random(most)); };
    const FormatOptions options{.peers = up_to(20),
                                .domains = up_to(40),
                                .size = (1000 + world.random(1000)) << (9 + up_to(9)),
                                .stripes = up_to(3)};
    world.format(options);
    const Layout& layout = world.layout();
    for (std::uint32_t stripe = 0; stripe < options.stripes; ++stripe) {
      const OfficeSpace space = read_office_space(world.memory(), layout, stripe);
      EXPECT_EQ(find_unnamed_offices(world.memory(), layout, stripe), space);
      if (!space) continue;
      ++with_offices;
      Address end = first_office(world, {}, stripe).slot(options.domains) + kLineBytes;
      for (const OfficeMap& map : offices_in(layout, space, {})) {
        for (const Extent& part : parts_of(map)) {
          EXPECT_EQ(part.address % kLineBytes, 0U);
          EXPECT_GE(part.address, std::exchange(end, part.address + part.size));
        }
      }
      EXPECT_LE(end - space.start, OfficeMap::bytes_of(layout, space));
      EXPECT_LE(OfficeMap::bytes_of(layout, space), layout.data(stripe).size / 32);
      EXPECT_LE(extent_of(layout, space).size, layout.data(stripe).size / 32 * 3);
    }
    const Table table = world.start_process().open().value();
    for (std::uint32_t domain = 0; domain < options.domains; ++domain)
      ASSERT_TRUE(table.domain(text(domain)));
    EXPECT_THAT(check_catalogue(world.memory(), layout), testing::IsEmpty());
  }
  EXPECT_GT(with_offices, 10);
}

TEST(OfficeSpace, IsGenerousInALargeRegion) {
  const auto shape = [](std::uint32_t seats, std::uint32_t domains, std::uint64_t size) {
    const Layout layout({.seats = seats, .domains = domains, .size = size, .dead_after = 50ms});
    const OfficeSpace space = OfficeMap::largest_within(layout, layout.data(0).size / 32).value();
    return std::pair(space.offices, space.ring_bytes);
  };
  const FormatOptions usual;
  EXPECT_EQ(shape(usual.peers, usual.domains, usual.size), std::pair(16U, 2U << 20));
  EXPECT_EQ(shape(kMaxPeers, usual.domains, usual.size).second, 256U << 10);
  EXPECT_EQ(shape(kMaxPeers, kMaxDomains, 1ULL << 40), std::pair(16U, 256U << 10));
}

TEST(OfficeSpace, IsFoundWhileAnyTwoWordsOfItsLineAreSound) {
  sim::World world;
  world.format(table_with_offices());
  const Layout& layout = world.layout();
  const OfficeSpace space = read_office_space(world.memory(), layout, 0);
  for (unsigned spoilt = 0; spoilt < 256 * 20; ++spoilt) {
    Line line = encode_office_space(layout, 0, space);
    for (std::size_t word = 0; word < line.size(); ++word) {
      if ((spoilt >> word & 1) != 0) line.at(word) = spoilt < 256 ? 0 : world.random(~std::uint64_t{0});
    }
    const Result<OfficeSpace> found = attempt([&] { return decode_office_space(layout, 0, line); });
    ASSERT_TRUE(std::popcount(spoilt % 256) > 6 ? found.is(Errc::corrupt) : *found == space);
  }
}

}  // namespace
}  // namespace fablock::test
