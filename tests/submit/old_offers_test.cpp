// The token of a row that a peer of format 5 offered to a column's holder still settles, and never wrongly.
#include "catalogue/offer_space.hpp"
#include "column/owner.hpp"
#include "column/token.hpp"
#include "migrate/steps.hpp"
#include "offer/holders.hpp"
#include "offer/ruling.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/old_mailboxes.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::Line;
using detail::Verdict;
using detail::VerdictWords;

// A sender has died with an offer in doubt. The hold that it named has committed a row at position 0, and the
// offer's row at position 1.
class OldOffer : public testing::Test {
 protected:
  static constexpr detail::Seat kHolder = 2, kSender = 3;
  static constexpr std::uint64_t kChecksum = 0x5eed'0000'1234'5679;

  OldOffer() {
    for (const Address table : {map.openings(kSender), map.farewells(kHolder)})
      write_life_table(memory, map, table);
    rule(kHolder);
    set_life(memory, map, map.openings(kSender), kHolder, 1);
    write_kept_count(memory, map, trail);
    write_slot(sealed);

    Guard guard = column.domain().lock().value();
    hold = append(guard, bytes("first")).token;
    detail::Holding& holding = *detail::Access::holding(guard);
    detail::Owner owner(holding);
    const Position end = owner.store(owner.tail(), {.offer = name}, bytes("row"));
    owner.ring.publish(owner.tail(), end);
    holding.hold().commit(owner.cargo_with(end));
    guard.unlock().value();
  }

  void rule(detail::Seat holder) {
    rule_unused_slots(memory, map, holder, [](const detail::MailboxMap&, detail::Seat) { return false; });
  }
  void write_slot(const VerdictWords& words) {
    for (const std::size_t word : {0, 1})
      overwrite_word(memory, slot + word * detail::kWordBytes, words.at(word));
  }
  // After this only the verdict can tell.
  void drop_rows() {
    column.append(bytes("last")).value();
    truncate_all(column);
  }
  Result<Outcome> outcome_of(detail::OfferName offer) {
    return settle(peer.table, detail::token_of_offer(hold, {offer, trail}));
  }
  bool is_denied() {
    const Result<Outcome> outcome = outcome_of(name);
    return outcome && *outcome == Outcome::not_committed;
  }
  Verdict found_in(const VerdictWords& words, detail::OfferName wanted) {
    write_slot(words);
    return find_verdict(memory, map, trail, wanted, 0, 100);
  }
  void expect_both_known() {
    EXPECT_EQ(outcome_of(name).value(), Outcome::committed);
    EXPECT_EQ(outcome_of(name + 2).value(), Outcome::not_committed);
  }

  Scene scene{1, table_of_four()};
  Peer& peer = scene.join();
  const Column column = peer.column("x", 16 * kPage);
  detail::Fabric& memory = scene.world.memory();
  const detail::Layout& layout = scene.world.layout();
  const detail::MailboxMap map{layout, detail::offer_space(memory, layout, 0), {}};
  const Address slot = map.verdicts(kHolder) + map.verdict_index(kSender, 0) * detail::kWordBytes;
  const Address ruling = map.anchor(map.farewells(kHolder));
  const detail::Trail trail{kSender, 77};
  const detail::OfferName name = detail::offer_name(kChecksum);
  const VerdictWords sealed{detail::encode_intent(kChecksum, 1), detail::encode_seal(kChecksum)};
  Token hold;
};

TEST_F(OldOffer, SettlesByItsRowsAndThenByItsVerdict) {
  EXPECT_THAT(rows_unlocked(column), testing::ElementsAre("first", "row"));
  expect_both_known();
  drop_rows();
  expect_both_known();
}

TEST_F(OldOffer, SettlesByTheCopyOfAVerdictWhoseSlotWasUsedAgain) {
  keep_verdict(memory, map, trail, sealed);
  write_slot({detail::encode_intent(kChecksum + 64, 9), detail::encode_seal(kChecksum + 64)});
  drop_rows();
  expect_both_known();
  memory.discard(map.ring(kSender, kSender), map.ring_bytes());
  EXPECT_TRUE(outcome_of(name).is(Errc::truncated));
}

TEST_F(OldOffer, LosesItsRowsInTheMigrationAndKeepsItsVerdict) {
  keep_verdict(memory, map, trail, sealed);
  write_slot(detail::no_verdict());
  overwrite_word(memory, map.openings(kSender), 0);  // So the mailbox to seat 0 may be open too.
  const auto for_each_end_of_a_ring = [&](const auto& visit) {
    for (const Address ring : {map.ring(kHolder, kSender), map.ring(0, kSender)})
      visit(ring), visit(ring + map.ring_bytes() - detail::kLineBytes);
  };
  for_each_end_of_a_ring([&](Address at) { detail::write_line(memory, at, {1, 2, 3}); });
  run_steps(memory, layout, detail::leaving(5), detail::Space::arranged, [](detail::Format) {});
  for_each_end_of_a_ring([&](Address at) { EXPECT_EQ(detail::read_line(memory, at), Line{}); });
  set_life(memory, map, map.openings(kSender), 0, 0);
  drop_rows();
  expect_both_known();
}

TEST_F(OldOffer, IsNotDeniedForFlippedBitsInItsVerdict) {
  drop_rows();
  for (const std::uint64_t intent : {0ULL, 1ULL, 3ULL << 62, ~0ULL}) {
    for (const std::uint64_t seal : {0ULL, 1ULL, 3ULL << 62, ~0ULL}) {
      write_slot({sealed[0] ^ intent, sealed[1] ^ seal});
      EXPECT_FALSE(is_denied()) << intent << ' ' << seal;
    }
  }
}

TEST_F(OldOffer, IsNotDeniedForGarbageInItsVerdict) {
  for (int trial = 0; trial < 30'000; ++trial) {
    const VerdictWords garbage{scene.world.random(~0ULL), scene.world.random(~0ULL)};
    ASSERT_NE(found_in(garbage, name).kind, Verdict::untouched) << trial;
  }
}

TEST_F(OldOffer, IsNotDeniedWhenItsVerdictIsZeroedWithAnyWordOfTheRuling) {
  drop_rows();
  rule(0);
  write_slot({});
  EXPECT_FALSE(is_denied());
  const Line ruled = detail::read_line(memory, ruling);
  for (std::size_t word = 0; word <= ruled.size(); ++word) {
    Line line = word < ruled.size() ? ruled : Line{};
    line[word % line.size()] = 0;
    detail::write_line(memory, ruling, line);
    EXPECT_FALSE(is_denied()) << word;
  }
}

TEST_F(OldOffer, IsNotDeniedWhenAllTablesAreZeroed) {
  drop_rows();
  for (Address at = map.openings(0); at < map.ring(0, 0); at += detail::kLineBytes)
    detail::write_line(memory, at, {});
  rule(kHolder);
  EXPECT_TRUE(outcome_of(name).is(Errc::truncated));
}

TEST_F(OldOffer, WithNoSealIsNeverNoneAfterAnyTwoFlippedBits) {
  const VerdictWords words{detail::encode_intent(kChecksum, 70),
                           detail::encode_pledge(kChecksum, detail::no_verdict()[0])};
  EXPECT_EQ(found_in(words, name).kind, Verdict::intended);
  EXPECT_EQ(found_in(words, name + 2).kind, Verdict::untouched);
  for (unsigned first = 0; first < 128; ++first) {
    for (unsigned second = 0; second < first; ++second) {
      VerdictWords damaged = words;
      for (const unsigned bit : {first, second}) damaged[bit / 64] ^= std::uint64_t{1} << bit % 64;
      const Verdict verdict = found_in(damaged, name);
      ASSERT_TRUE(verdict.kind == Verdict::unreadable || verdict.position == 70) << first << ' ' << second;
    }
  }
}

TEST_F(OldOffer, OfWhichOnlyOneWordHasLandedIsNoDamage) {
  const VerdictWords before = detail::no_verdict();
  EXPECT_EQ(found_in({before[0], detail::encode_pledge(kChecksum, before[0])}, name).kind,
            Verdict::untouched);
  EXPECT_EQ(found_in({sealed[0], before[1]}, name).kind, Verdict::intended);
  EXPECT_EQ(found_in({sealed[0], before[1]}, name + 2).kind, Verdict::untouched);
}

TEST_F(OldOffer, OfFormat3IsReadable) {
  constexpr detail::OfferName kName = 0x1234567;
  constexpr VerdictWords kSealed{0x1219007300000046, 0x67d61bb800000046};  // As 354f4fdc wrote it.
  EXPECT_EQ(found_in(kSealed, kName).kind, Verdict::sealed);
  EXPECT_EQ(found_in(kSealed, kName).position, 70U);
  EXPECT_EQ(found_in({kSealed[0], sealed[1]}, kName).kind, Verdict::intended);
  EXPECT_EQ(found_in(kSealed, kName + 2).kind, Verdict::untouched);
}

// The reader's cache has the mailboxes as they were before anything was written.
class OldOfferBehindAStaleCache : public testing::Test {
 protected:
  static constexpr detail::Seat kHolder = 2, kSender = 1;

  OldOfferBehindAStaleCache() {
    memory.discard(space.address, space.size);
    std::vector<std::uint64_t> all(space.size / detail::kWordBytes);
    detail::read_words(*reader, space.address, all);
    write_life_table(memory, map, map.openings(kSender));
    set_life(memory, map, map.openings(kSender), kHolder, 32);
  }

  static const detail::Layout& formatted(sim::World& world) {
    world.format(table_of_four());
    return world.layout();
  }
  void rule(detail::Fabric& fabric) {
    rule_unused_slots(fabric, map, kHolder, [](const detail::MailboxMap&, detail::Seat) { return false; });
  }

  sim::World world{{.cache_lines = 1 << 16, .hazard_one_in = 0, .stall_one_in = 0}};
  const detail::Layout& layout = formatted(world);
  detail::Fabric& memory = world.memory();
  const detail::Extent space = detail::offer_space(memory, layout, 0);
  const detail::MailboxMap map{layout, space, {}};
  const std::shared_ptr<detail::Pool> pool = world.start_process().pool();
  const std::unique_ptr<detail::Fabric> reader = pool->attach(0, 1);
};

// Only one who has seen the ruling, every slot and the whole log can say that a parcel had no verdict.
TEST_F(OldOfferBehindAStaleCache, Settles) {
  const detail::Trail trail{kSender, 77};
  rule(memory);
  keep_verdict(memory, map, trail, detail::no_verdict());
  EXPECT_EQ(find_verdict(*reader, map, trail, 7, 0, 100).kind, Verdict::untouched);
}

TEST_F(OldOfferBehindAStaleCache, ShowsItsOpeningAndAnyDamage) {
  overwrite_word(memory, map.openings(kSender), 0);
  EXPECT_THAT(read_life_tables(*reader, std::array{detail::TablePlace{&map, map.openings(kSender)}}).at(0),
              testing::ElementsAre(std::nullopt, 0, 32, 0));
}

TEST_F(OldOfferBehindAStaleCache, ShowsAMigrationThatItsMailboxMayHaveBeenOpen) {
  write_life_table(memory, map, map.openings(0));
  detail::write_line(memory, map.openings(0), {});
  detail::write_line(memory, map.anchor(map.openings(kSender)), {});
  EXPECT_THAT(read_ever_opened_to(*reader, map, kHolder), testing::ElementsAre(true, true, false, false));
}

TEST_F(OldOfferBehindAStaleCache, KeepsItsVerdictAndItsAnchorWhenAMigrationRulesTheSlots) {
  const Address anchor = map.anchor(map.farewells(kHolder));
  for (const Address line : {map.verdicts(kHolder), anchor}) detail::write_line(memory, line, {5});
  rule(*reader);
  EXPECT_EQ(detail::read_word(memory, anchor), 5U);
  const Line slots = detail::read_line(memory, map.verdicts(kHolder));
  EXPECT_EQ(slots[0], 5U);
  EXPECT_EQ(slots[1], detail::no_verdict()[1]);
}

// A ruling that landed first would pass the blank slots of a migration that was cut short off as damage.
TEST_F(OldOfferBehindAStaleCache, HasItsSlotsFilledBeforeTheirRuling) {
  const Address anchor = map.anchor(map.farewells(kHolder));
  int rulings = 0;
  world.on_step([&](sim::Process& /*process*/, const sim::Step& step) {
    if (step.kind != sim::Step::store || step.address != anchor) return;
    ++rulings;
    for (const detail::MailboxMap& each : {map, map.of_other_back_end()})
      EXPECT_EQ(detail::read_word(memory, each.verdicts(kHolder)), detail::no_verdict()[0]);
  });
  rule(*reader);
  world.on_step([](sim::Process&, const sim::Step&) {});
  EXPECT_EQ(rulings, 1);
}

// `fablock revoke` asks this of a region whose old peers may still be running.
TEST_F(OldOffer, HasAHolderUntilThatBidsItsSenderFarewell) {
  const auto holder = [&] { return holder_of_offers(*peer.process.pool(), memory, layout, kSender, 0, 1); };
  EXPECT_EQ(holder(), std::nullopt);
  set_life(memory, map, map.farewells(kHolder), kHolder, 1);
  EXPECT_EQ(holder(), kHolder);
  overwrite_word(memory, map.openings(kSender) + kHolder * detail::kWordBytes, 0);
  EXPECT_EQ(holder(), kHolder) << "a damaged opening may be open";
  set_life(memory, map, map.farewells(kHolder), kSender, 1);
  EXPECT_EQ(holder(), std::nullopt);
}

}  // namespace
}  // namespace fablock::test
