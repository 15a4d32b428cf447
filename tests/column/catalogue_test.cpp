#include <map>

#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::text;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Catalogue, TwoCreatorsOfOneNameGetOneDomain) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Scene scene(seed);
    Peer& ann = scene.join();
    Peer& bob = scene.join();
    auto first = ann.process.async([&] { return ann.table.domain("x", 2 * kPage).value(); });
    scene.world.run_for(seed * 1us);
    auto second = bob.process.async([&] { return bob.table.domain("x", 2 * kPage).value(); });
    const Domain anns = first.get();
    const Domain bobs = second.get();
    EXPECT_EQ(anns.size(), bobs.size());
    const Guard held = anns.lock().value();
    EXPECT_TRUE(bobs.try_lock().is(Errc::busy));
    EXPECT_EQ(detail::list_domains(scene.world.memory(), scene.world.layout()).size(), 1U);
  }
}

TEST(Catalogue, ABadNameIsRefusedWithItsFault) {
  Scene scene;
  const Table& table = scene.join().table;
  EXPECT_THAT(table.domain("").error().what(), HasSubstr("1 to 48 characters"));
  EXPECT_THAT(table.domain(std::string(49, 'a')).error().what(), HasSubstr("not 49"));
  EXPECT_THAT(table.domain("a b").error().what(), HasSubstr("character 2"));
  EXPECT_EQ(table.domain(std::string(48, 'a'))->name(), std::string(48, 'a'));
  EXPECT_TRUE(table.find(std::string(47, 'a')).is(Errc::not_found));
}

TEST(Catalogue, EveryDomainGetsTheDefaultShareAndThenTheTableIsFull) {
  for (const std::uint32_t stripes : {1, 3, 4}) {
    Scene scene(1, {.peers = 2, .domains = 20, .size = 1 << 22, .stripes = stripes});
    const Table& table = scene.join().table;
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(table.domain(text("d", i)));
    EXPECT_TRUE(table.domain("more", 1).is(Errc::table_full));
    table.remove("d7").value();
    EXPECT_TRUE(table.domain("more"));
    EXPECT_THAT(scene.faults(), IsEmpty());
  }
}

TEST(Catalogue, EachStripeSetsSpaceAsideForOffersThatNoDomainTouches) {
  Scene scene(1, {.peers = 2, .domains = 20, .size = 1 << 26, .stripes = 3});
  const Table& table = scene.join().table;
  const detail::Layout& layout = scene.world.layout();
  for (int i = 0; i < 20; ++i) table.domain(text("d", i)).value();
  for (const detail::DomainEntry& entry : detail::list_domains(scene.world.memory(), layout)) {
    const std::uint32_t stripe = layout.stripe_of(entry.index);
    const detail::Extent offers = detail::offer_space(scene.world.memory(), layout, stripe);
    EXPECT_EQ(offers, (detail::Extent{layout.data(stripe).address, 4 * (128 << 10)}));
    EXPECT_GE(entry.extent.address, offers.address + offers.size);
  }
}

TEST(Catalogue, ARegionThatIsTooSmallHasNoSpaceForOffers) {
  Scene scene;
  EXPECT_EQ(detail::offer_space(scene.world.memory(), scene.world.layout(), 0).size, 0U);
}

TEST(Catalogue, FreedNeighboursMergeIntoOneExtent) {
  Scene scene;
  const Table& table = scene.join().table;
  const detail::Layout& layout = scene.world.layout();
  const std::uint64_t pool = layout.data(0).size - reserved_on(scene.world.memory(), layout, 0).size -
                             office_extent(scene.world.memory(), layout, 0).size;
  EXPECT_TRUE(table.domain("huge", ~std::uint64_t{0}).is(Errc::pool_full));
  for (const char* name : {"a", "b", "c"}) table.domain(name, 10 * kPage).value();
  table.domain("rest", pool - 30 * kPage).value();
  EXPECT_TRUE(table.domain("more", 1).is(Errc::pool_full));
  table.remove("a").value();
  table.remove("c").value();
  EXPECT_TRUE(table.domain("more", 11 * kPage).is(Errc::pool_full));
  table.remove("b").value();
  EXPECT_EQ(table.domain("more", 30 * kPage)->size(), 30 * kPage);
}

TEST(Catalogue, RandomChurnFailsOnlyWhenNoGapFits) {
  Scene scene(5, {.peers = 2, .domains = 40, .size = 1 << 20});
  const Table& table = scene.join().table;
  const detail::Extent pool = scene.world.layout().data(0);
  std::map<std::string, detail::Extent> live{
      {"(reserved)", detail::reserved_on(scene.world.memory(), scene.world.layout(), 0)},
      {"(offices)", detail::office_extent(scene.world.memory(), scene.world.layout(), 0)}};
  const auto largest_gap = [&] {
    std::map<std::uint64_t, std::uint64_t> taken{{pool.address + pool.size, 0}};
    for (const auto& entry : live) taken[entry.second.address] = entry.second.size;
    std::uint64_t largest = 0;
    std::uint64_t at = pool.address;
    for (const auto& [address, size] : taken)
      largest = std::max(largest, address - std::exchange(at, address + size));
    return largest;
  };
  for (int round = 0; round < 3000; ++round) {
    const std::string name = text("d", scene.world.random(40));
    const std::uint64_t size = (1 + scene.world.random(30)) * kPage;
    if (live.erase(name) != 0) {
      table.remove(name).value();
    } else if (size <= largest_gap()) {
      table.domain(name, size).value();
      live[name] = scene.entry(name).extent;
    } else {
      ASSERT_TRUE(table.domain(name, size).is(Errc::pool_full));
    }
    ASSERT_THAT(scene.faults(), IsEmpty());
  }
}

TEST(Catalogue, ANamesEpochsRiseAtAnotherIndexAndItsOldHandlesAreRefused) {
  Scene scene;
  const Peer& ann = scene.join();
  const Column old = scene.join().column("x");
  ann.column("quiet");
  std::uint64_t epoch = 0;
  for (int i = 0; i < 50; ++i) epoch = old.append(bytes("old")).epoch;
  ann.table.remove("x").value();
  ann.table.remove("quiet").value();
  for (const char* name : {"x", "in-its-place", "never-used"}) {
    const Column column = ann.column(name);
    EXPECT_GT(column.domain().lock()->epoch(), epoch);
    EXPECT_THAT(rows_unlocked(column), IsEmpty());
  }
  EXPECT_TRUE(old.append(bytes("late")).is(Errc::deleted));
  EXPECT_TRUE(old.read().is(Errc::deleted));
  EXPECT_TRUE(old.bounds().is(Errc::deleted));
}

TEST(Catalogue, AStaleHandleIsRefusedWhenTheStampHasComeFullCircle) {
  Scene scene;
  const Peer& ann = scene.join();
  const Column old = scene.join().column("x");
  for (int i = 0; i < 1 << detail::Cargo::kStampBits; ++i) {
    ann.table.remove("x").value();
    ann.column("x");
  }
  EXPECT_TRUE(old.append(bytes("late")).is(Errc::deleted));
}

TEST(Catalogue, ALookUpFindsALastingNameWhileItsChainChanges) {
  Scene scene(3, {.peers = 2, .domains = 3, .size = 1 << 20});
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  const auto chain = [&](const std::string& name) { return detail::bucket_of(scene.world.layout(), name); };
  const auto name_in_chain = [&](bool same) {
    for (int i = 0;; ++i) {
      if ((chain(text("n", i)) == chain("lasting")) == same) return text("n", i);
    }
  };
  ann.column("lasting");
  at_every_step([&](std::uint64_t step) {
    ann.column(name_in_chain(true));
    const auto move_the_entry_to_another_chain = [&] {
      ann.process
          .async([&] {
            ann.table.remove(name_in_chain(true)).value();
            ann.column(name_in_chain(false));
          })
          .get();
    };
    const bool struck = scene.interrupt(bob, step, move_the_entry_to_another_chain,
                                        [&] { EXPECT_TRUE(bob.table.find("lasting")); });
    ann.table.remove(name_in_chain(!struck)).value();
    return struck;
  });
}

// Three names share a chain. The middle one goes, and its index joins another chain, while a reader is
// between them.
TEST(Catalogue, ALookUpFindsALastingNameWhateverStepADeletionHasReached) {
  at_every_step([](std::uint64_t deleter_step) {
    bool deleter_struck = false;
    at_every_step([&](std::uint64_t reader_step) {
      Scene scene(3, {.peers = 2, .domains = 4, .size = 1 << 20});
      Peer& ann = scene.join();
      Peer& bob = scene.join();
      const auto chain = [&](const std::string& name) {
        return detail::bucket_of(scene.world.layout(), name);
      };
      Texts alike{"lasting"};
      std::string other;
      for (int i = 0; alike.size() < 3 || other.empty(); ++i) {
        if (chain(text("n", i)) != chain("lasting")) other = text("n", i);
        if (chain(text("n", i)) == chain("lasting") && alike.size() < 3) alike.push_back(text("n", i));
      }
      ann.columns(alike);
      bool paused = false;
      bool go = false;
      ann.process.at_step(
          deleter_step,
          [&] {
            paused = true;
            while (!go) scene.world.run_for(1us);
          },
          "task");
      auto churn = ann.process.async([&] {
        ann.table.remove(alike[1]).value();
        go = true;
        ann.column(other);
      });
      scene.world.run_until([&] { return paused || go; });
      deleter_struck = !go;
      const auto finish = [&] {
        go = true;
        scene.world.run_until([&] { return churn.done(); });
      };
      const bool struck =
          scene.interrupt(bob, reader_step, finish, [&] { EXPECT_TRUE(bob.table.find("lasting")); });
      finish();
      churn.get();
      return struck;
    });
    return deleter_struck;
  });
}

TEST(Catalogue, ALargerSizeThanTheDomainHasIsRefused) {
  Scene scene;
  const Table& table = scene.join().table;
  table.domain("x", 2 * kPage).value();
  EXPECT_THAT(table.domain("x", 2 * kPage + 1).error().what(), HasSubstr("exists with 8192 bytes"));
  EXPECT_EQ(table.domain("x", kPage)->size(), 2 * kPage);
  EXPECT_EQ(table.domain("x")->size(), 2 * kPage);
}

TEST(Catalogue, APositionOfADeletedColumnSkipsNoRowOfItsSuccessor) {
  Scene scene;
  const Peer& ann = scene.join();
  std::array<Position, 5> saved{};
  for (Position& next : saved) next = ann.column("x").append(bytes("old")).position + 1;
  ann.table.remove("x").value();
  const Column column = ann.column("x");
  const Texts rows(8, "new");
  for (const std::string& row : rows) column.append(bytes(row)).value();
  for (const Position position : saved) {
    Guard guard = column.domain().lock().value();
    truncate(guard, position).value();
    const Result<Rows> read = column.read({.from = position});
    EXPECT_TRUE(read.is(Errc::truncated) || read->rows.size() == rows.size());
  }
  EXPECT_EQ(column.read({.from = 0})->rows.size(), rows.size());
}

TEST(Catalogue, ManyNamesAreMadeAndDeletedInOneGrantEach) {
  Scene scene;
  const Table& table = scene.join().table;
  const auto grants = [&] {
    return detail::read_record(scene.world.memory(), scene.world.layout(), 0).epoch;
  };
  table.domain("b", kPage).value();
  const Texts names{"a", "b", "c", "a", "d"};
  const std::uint64_t before = grants();
  const std::vector<Domain> domains = table.domains(names, kPage).value();
  for (std::size_t i = 0; i < names.size(); ++i) EXPECT_EQ(domains[i].name(), names[i]);
  const Guard held = domains[0].lock().value();
  EXPECT_TRUE(domains[3].try_lock().is(Errc::busy));
  table.remove_all(Texts{"d", "none", "b", "c"}).value();
  EXPECT_EQ(grants() - before, 2U);
  EXPECT_THAT(table.list().value(), ElementsAre(testing::FieldsAre("a", kPage)));
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(Catalogue, ManyNamesShareTheirRoundTrips) {
  constexpr auto kRoundTrip = 4ms;
  sim::World world({.servers = sim::ServerOptions{.round_trip = kRoundTrip}});
  world.format({.peers = 2, .domains = 200, .size = 1 << 22, .dead_after = 10s, .stripes = 2});
  const Table table = world.start_process().open().value();
  Texts names(200);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = text("d", i);
  for (int round = 0; round < 2; ++round) {
    const detail::Time start = world.now();
    Column(table.domains(names)->back()).append(bytes("row")).value();
    EXPECT_EQ(table.list()->size(), names.size());
    table.remove_all(names).value();
    EXPECT_THAT(table.list().value(), IsEmpty());
    EXPECT_LT((world.now() - start) / kRoundTrip, names.size());
  }
}

TEST(Catalogue, CallersThatWaitTogetherShareAGrantAndKeepTheirOwnAnswers) {
  Scene scene;
  Peer& ann = scene.join();
  const auto grants = [&] {
    return detail::read_record(scene.world.memory(), scene.world.layout(), 0).epoch;
  };
  const std::uint64_t before = grants();
  std::vector<decltype(ann.process.async(std::function<bool()>()))> callers;
  callers.reserve(12);
  for (int i = 0; i < 12; ++i) {
    callers.push_back(ann.process.async(std::function<bool()>([&ann, i] {
      return bool(ann.table.domain(text("d", i), i % 4 == 0 ? std::uint64_t{1} << 30 : kPage));
    })));
  }
  for (int i = 0; i < 12; ++i) EXPECT_EQ(callers[i].get(), i % 4 != 0);
  EXPECT_LE(grants() - before, 4U);
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(Catalogue, ARecordOfAnEarlierDomainIsNamedAsDamage) {
  Scene scene;
  const Table& table = scene.join().table;
  table.domain("x").value();
  table.remove("x").value();
  const detail::DomainLines lines = scene.world.layout().domain(1);
  const detail::Record old = detail::read_record(scene.world.memory(), scene.world.layout(), 1);
  table.domain("x").value();
  detail::Cell cell(lines.record(), scene.world.layout().salt());
  auto record = detail::unpack<detail::Record>(cell.read(scene.world.memory()));
  record.cargo = old.cargo;
  cell.post(scene.world.memory(), pack(record));
  scene.world.memory().complete();
  EXPECT_TRUE(scene.join().table.remove("x", 1s).is(Errc::corrupt));
}

TEST(Catalogue, CreatingAndLookingUpCostTheSameInAFullAndChurnedTable) {
  constexpr int kDomains = 4096;
  Scene scene(1, {.peers = 2, .domains = kDomains, .size = 1 << 28});
  const Table& table = scene.join().table;
  const auto mean_accesses = [&](int first, int count, auto&& call) {
    const std::uint64_t before = scene.world.thread_accesses();
    for (int i = first; i < first + count; ++i) call(text("d", i));
    return static_cast<double>(scene.world.thread_accesses() - before) / count;
  };
  const auto create = [&](const std::string& name) { table.domain(name).value(); };
  const auto miss = [&](const std::string& name) { EXPECT_TRUE(table.find(name).is(Errc::not_found)); };
  const double at_first = mean_accesses(0, 64, create);
  mean_accesses(64, kDomains - 64, create);
  for (int i = 0; i < kDomains; i += 2) table.remove(text("d", i)).value();
  mean_accesses(kDomains, kDomains / 2 - 64, create);
  EXPECT_LT(mean_accesses(2 * kDomains, 64, create), 1.5 * at_first);
  EXPECT_LT(mean_accesses(3 * kDomains, 256, miss), 4);
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(Catalogue, DamageIsNamedAndSparesOtherDomains) {
  const auto faults_after_damage_to = [](auto&& line_of) {
    Scene scene;
    const Peer& ann = scene.join();
    ann.columns({"a", "b"});
    const Column other = ann.column("c");
    const detail::Address line = line_of(scene.world.layout(), scene.entry("b").index);
    detail::write_line(scene.world.memory(), line, {1, 2, 3, 4, 5, 6, 7, 8});
    EXPECT_TRUE(other.append(bytes("row")));
    return scene.faults();
  };
  EXPECT_THAT(faults_after_damage_to(detail::name_line), ElementsAre(HasSubstr("name of catalogue entry 2")));
  EXPECT_THAT(faults_after_damage_to(detail::state_line),
              ElementsAre(HasSubstr("state of catalogue entry 2")));
  EXPECT_THAT(faults_after_damage_to(detail::neighbours_line), ElementsAre(HasSubstr("is damaged")));
}

}  // namespace
}  // namespace fablock::test
