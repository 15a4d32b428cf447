#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/rebuild.hpp"
#include "fabric/access.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Leaves a gap and a free index between two domains that hold rows.
void furnish(const Peer& peer) {
  for (const Column& column : peer.columns({"left", "gone", "x", "right"})) {
    column.append(bytes(column.domain().name())).value();
  }
  peer.table.remove("gone").value();
}

// Deletes everything, and then finds every page and index free.
void expect_nothing_lost(Scene& scene, const Peer& peer) {
  EXPECT_THAT(scene.faults(), IsEmpty());
  EXPECT_THAT(rows_locked(peer.column("left")), ElementsAre("left"));
  EXPECT_THAT(rows_locked(peer.column("right")), ElementsAre("right"));
  peer.column("after");
  for (const auto& entry : detail::list_domains(scene.world.memory(), scene.world.layout())) {
    peer.table.remove(entry.name).value();
  }
  const detail::Layout& layout = scene.world.layout();
  EXPECT_TRUE(peer.table.domain("all", layout.data(0).size -
                                           reserved_on(scene.world.memory(), layout, 0).size -
                                           office_extent(scene.world.memory(), layout, 0).size));
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(CatalogueCrash, ACreatorKilledAtAnyStepLeavesOneEmptyDomainOrNone) {
  for (const bool reuses_an_index : {false, true}) {
    at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
      Peer& victim = scene.join();
      const Peer& survivor = scene.join();
      furnish(survivor);
      if (!reuses_an_index) survivor.column("filler");
      const bool struck =
          scene.crash(victim, step, fate, [&] { std::ignore = victim.table.domain("new", kPage); });
      EXPECT_THAT(scene.faults(), IsEmpty());
      const bool seen = static_cast<bool>(survivor.table.find("new"));
      const Column column = survivor.column("new", kPage / 2);
      EXPECT_TRUE(!seen || column.domain().size() == kPage);
      EXPECT_FALSE(column.append(bytes("first")).dirty);
      EXPECT_THAT(rows_unlocked(column), ElementsAre("first"));
      expect_nothing_lost(scene, survivor);
      return struck;
    });
  }
}

TEST(CatalogueCrash, KilledCreationListedButNotFound) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    const bool struck = scene.crash(victim, step, fate, [&] {
      std::ignore = victim.table.domains(Texts{"a", "b"}, kPage);
    });
    Texts listed;
    for (const std::vector<DomainInfo> all = survivor.table.list().value(); const DomainInfo& domain : all) {
      EXPECT_TRUE(survivor.table.find(domain.name)) << domain.name;
      listed.push_back(domain.name);
    }
    survivor.table.remove_all(listed).value();
    EXPECT_THAT(survivor.table.list().value(), IsEmpty());
    return struck;
  });
}

TEST(CatalogueDamage, LsPrintsStoredEscapes) {
  Scene scene;
  const Peer& peer = scene.join();
  peer.column("honest");
  detail::DomainEntry entry = scene.entry("honest");
  entry.name = "a\x1b[2J\nmade-up";
  const detail::Layout& layout = scene.world.layout();
  detail::write_line(scene.world.memory(), name_line(layout, entry.index), encode_name(layout, entry));
  const auto listed = peer.table.list();
  ASSERT_TRUE(listed.is(Errc::corrupt));
  EXPECT_THAT(listed.error().what(), testing::Not(testing::HasSubstr("made-up")));
}

// Damage to a tag turns the record back by one write, and the creator's death makes that credible.
void turn_back(Scene& scene, detail::DomainIndex index) {
  const detail::Address address = scene.world.layout().domain(index).record();
  detail::Line line = detail::read_line(scene.world.memory(), address);
  line[0] -= std::uint64_t{3} << 56;
  detail::write_line(scene.world.memory(), address, line);
}

TEST(CatalogueCrash, ADomainOutlastsItsCreatorsLastWriteOfARecord) {
  for (const bool reuses_an_index : {false, true}) {
    at_every_step([&](std::uint64_t step) {
      Scene scene;
      Peer& victim = scene.join();
      const Peer& survivor = scene.join();
      furnish(survivor);
      if (!reuses_an_index) survivor.column("filler");
      const auto strike = [&] {
        victim.process.kill(sim::Fate::lost);
        if (const auto entry = detail::find_domain(scene.world.memory(), scene.world.layout(), "new")) {
          turn_back(scene, reuses_an_index ? entry->index : detail::kCatalogueIndex);
        }
        victim.process.revoke();
      };
      const bool struck =
          scene.interrupt(victim, step, strike, [&] { std::ignore = victim.table.domain("new", kPage); });
      const Column column = survivor.column("new");
      const Receipt first = column.append(bytes("first"));
      if (first.is(Errc::corrupt) || survivor.table.domain("next", kPage).is(Errc::corrupt)) return struck;
      EXPECT_EQ(rows_locked(column), Texts{"first"});
      return struck;
    });
  }
}

TEST(CatalogueCrash, ADeleterKilledAtAnyStepLeavesTheDomainWholeForGoodOrGone) {
  at_every_crash([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    furnish(survivor);
    const Column old = survivor.column("x");
    const std::uint64_t epoch = old.domain().lock()->epoch();
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = victim.table.remove("x"); });
    const Receipt late = old.append(bytes("late"));
    EXPECT_TRUE(late || late.is(Errc::deleted));
    survivor.column("takes-the-free-index");
    const Column column = survivor.column("x");
    EXPECT_EQ(rows_locked(column), late ? (Texts{"x", "late"}) : Texts{});
    EXPECT_GT(column.domain().lock()->epoch(), epoch);
    EXPECT_EQ(old.domain().lock().is(Errc::deleted), !late);
    expect_nothing_lost(scene, survivor);
    return struck;
  });
}

TEST(CatalogueCrash, ACallForManyNamesKilledAtAnyStepLosesNothing) {
  const Texts names{"x", "one", "two", "three"};
  at_every_step([&](std::uint64_t step) {
    Scene scene(step, {.peers = 4, .domains = 7, .size = 1 << 17});
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    furnish(survivor);
    const bool struck = scene.crash(victim, step, sim::Fate::any, [&] {
      std::ignore = victim.table.domains(names, kPage);
      std::ignore = victim.table.remove_all(names);
    });
    expect_nothing_lost(scene, survivor);
    return struck;
  });
}

// As in a migrated region that was full.
TEST(CatalogueCrash, DeletionsMakeRoomForOffersAndEveryDefaultDomainStillFits) {
  const Texts names{"a", "b", "c", "d"};
  at_every_step([&](std::uint64_t step) {
    Scene scene(step, {.peers = 2, .domains = 4, .size = 1 << 20, .stripes = 2});
    detail::Fabric& memory = scene.world.memory();
    const detail::Layout& layout = scene.world.layout();
    post_no_offer_space(memory, layout);
    for (const std::uint32_t stripe : {0, 1}) post_office_space(memory, layout, stripe, {});
    rebuild_catalogue(memory, layout, 0);
    Peer& victim = scene.join();
    const Peer& survivor = scene.join();
    survivor.table.domains(names).value();
    survivor.table.remove("c").value();
    EXPECT_EQ(offer_space(memory, layout, 0).size, 0U);

    const bool struck =
        scene.crash(victim, step, sim::Fate::any, [&] { std::ignore = victim.table.remove("d"); });
    survivor.table.remove_all(Texts{"d", "a"}).value();
    for (const std::uint32_t stripe : {0, 1})
      EXPECT_EQ(offer_space(memory, layout, stripe).size, wanted_offer_bytes(layout));
    EXPECT_TRUE(survivor.table.domains(names));
    EXPECT_THAT(scene.faults(), IsEmpty());
    return struck;
  });
}

// The second peer is killed within the catalogue's recovery, or in a change that it has just begun.
void crash_again_after(const std::function<void(const Table&)>& change) {
  at_every_two_crashes(
      [&](Scene& scene, std::uint64_t step) {
        Peer& victim = scene.join();
        furnish(victim);
        return scene.crash(victim, step, sim::Fate::any, [&] { change(victim.table); });
      },
      [](Scene& scene, std::uint64_t step) {
        Peer& victim = scene.join();
        return scene.crash(victim, step, sim::Fate::any,
                           [&] { std::ignore = victim.table.domain("second", kPage); });
      },
      [](Scene& scene) { expect_nothing_lost(scene, scene.join()); });
}

TEST(CatalogueCrash, ASecondCrashAfterACreatorsLosesNothing) {
  crash_again_after([](const Table& table) { std::ignore = table.domain("new", kPage); });
}

TEST(CatalogueCrash, ASecondCrashAfterADeletersLosesNothing) {
  crash_again_after([](const Table& table) { std::ignore = table.remove("x"); });
}

}  // namespace
}  // namespace fablock::test
