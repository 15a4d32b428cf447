// The mailboxes' readers, with a cache that has all of them as they were before anything was written.
#include <gmock/gmock.h>

#include "catalogue/offer_space.hpp"
#include "fabric/access.hpp"
#include "offer/kept_verdicts.hpp"
#include "offer/life_table.hpp"
#include "offer/ruling.hpp"
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::Fabric;
using detail::Verdict;

class StaleCache : public testing::Test {
 protected:
  StaleCache() {
    for (Address at = space.address; at < space.address + space.size; at += detail::kLineBytes)
      detail::write_line(memory, at, {});
    fill_the_cache();
  }

  static const detail::Layout& formatted(sim::World& world) {
    world.format(table_with_offers());
    return world.layout();
  }
  void fill_the_cache() {
    std::vector<std::uint64_t> all(space.size / detail::kWordBytes);
    reader.fabric.invalidate(space.address, space.size);
    reader.fabric.fence();
    reader.fabric.load(space.address, std::as_writable_bytes(std::span(all)));
  }
  // Seat 0 has life 32, and the word of seat 1 is damaged.
  void write_a_life_table() {
    detail::LifeTable lives(memory, map, table, 0);
    lives.set(0, 32);
    lives.post();
    detail::Line line = detail::read_line(memory, table);
    line[1] = 0;
    detail::write_line(memory, table, line);
  }

  static constexpr detail::Seat kHolder = 2, kSender = 1;
  sim::World world{{.cache_lines = 1 << 16, .hazard_one_in = 0, .stall_one_in = 0}};
  const detail::Layout& layout = formatted(world);
  Fabric& memory = world.memory();
  const detail::Extent space = detail::offer_space(memory, layout, 0);
  const detail::MailboxMap map{layout, space, {}};
  const Address table = map.openings(kSender);
  sim::Process &near = world.start_process(0), &far = world.start_process(1);
  const std::shared_ptr<detail::Pool> near_pool = near.pool(), far_pool = far.pool();
  detail::Member reader{near.platform(), *near_pool, layout, near_pool->attach(kSender, 1), kSender, 1};
  detail::Member writer{far.platform(), *far_pool, layout, far_pool->attach(kSender, 1), kSender, 1};
};

TEST_F(StaleCache, HidesNoLifeOrDamageFromAReaderOfLifeTables) {
  write_a_life_table();
  const auto found = read_life_tables(reader.fabric, std::array{detail::TablePlace{&map, table}});
  EXPECT_THAT(found.at(0), testing::ElementsAre(32, std::nullopt, 0, 0));
}

TEST_F(StaleCache, HidesNeitherFromTheirNextWriterWhichMendsTheDamage) {
  write_a_life_table();
  EXPECT_THAT(detail::LifeTable(reader.fabric, map, table, 48).found(),
              testing::ElementsAre(32, std::nullopt, 0, 0));
  EXPECT_THAT(read_life_tables(memory, std::array{detail::TablePlace{&map, table}}).at(0),
              testing::ElementsAre(32, 48, 0, 0));
}

// Only one who has seen the ruling, every slot and the whole log can say that a parcel had no verdict.
TEST_F(StaleCache, KeepsNoTokenFromSettling) {
  detail::KeptVerdicts kept(writer, map);
  const detail::Trail trail = kept.trail();
  const detail::LifeTable openings(memory, map, map.openings(trail.sender), 0);
  rule_slots(memory, map, kHolder);
  kept.keep(std::vector(1, detail::no_verdict()));
  EXPECT_EQ(find_verdict(reader.fabric, map, trail, 7, 0, 100).kind, Verdict::untouched);
}

TEST_F(StaleCache, MakesANewLifeLeaveAGapOnlyForAWipedVerdict) {
  detail::KeptVerdicts kept(reader, map);
  const std::uint64_t before = kept.trail().count;
  rule_slots(memory, map, kHolder);
  kept.inherit(kHolder);
  EXPECT_EQ(kept.trail().count, before);
}

TEST_F(StaleCache, DoesNotHideFromANewLifeThatABlankSlotIsDamage) {
  detail::KeptVerdicts kept(reader, map);
  const std::uint64_t before = kept.trail().count;
  rule_slots(memory, map, kHolder);
  detail::write_line(memory, map.verdicts(kHolder), {});
  kept.inherit(kHolder);
  EXPECT_EQ(kept.trail().count, before + 1);
}

// To rule them again would pass a wiped verdict off as none.
TEST_F(StaleCache, DoesNotHaveAHolderRuleItsSlotsTwice) {
  rule_slots(memory, map, kHolder);
  detail::write_line(memory, map.verdicts(kHolder), {});
  rule_slots(reader.fabric, map, kHolder);
  EXPECT_EQ(detail::read_line(memory, map.verdicts(kHolder)), detail::Line{});
}

TEST_F(StaleCache, DoesNotHideFromAHolderThatAMailboxHasBeenOpen) {
  detail::LifeTable openings(memory, map, table, 0);
  openings.set(kHolder, 0);
  openings.post();
  const detail::LifeTable damaged(memory, map, map.openings(0), 0);
  detail::write_line(memory, map.openings(0), {});
  detail::write_line(memory, map.anchor(table), {});
  rule_slots(reader.fabric, map, kHolder);
  const auto [intent, seal] = detail::no_verdict();
  EXPECT_EQ(detail::read_line(memory, map.verdicts(kHolder)),
            (detail::Line{0, 0, 0, 0, intent, seal, intent, seal}));
}

TEST_F(StaleCache, DoesNotHaveAFirstRulingOverwriteAVerdict) {
  detail::write_line(memory, map.verdicts(kHolder), {5});
  rule_slots(reader.fabric, map, kHolder);
  EXPECT_EQ(detail::read_word(memory, map.verdicts(kHolder)), 5U);
}

}  // namespace
}  // namespace fablock::test
