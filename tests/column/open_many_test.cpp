// Opening so many domains that their locks are left for their first use.
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class OpenMany : public testing::Test {
 protected:
  // The call is judged by its length, so a few names will do.
  static Texts many_names() {
    Texts names(10'001, "a");
    names[1] = std::string("b");
    return names;
  }

  Scene scene;
  Peer& owner = scene.join();
  Column theirs = owner.columns({"a", "b"}).back();
  Peer& opener = scene.join();
  Column mine{opener.table.domains(many_names()).value()[1]};
};

TEST_F(OpenMany, TheFirstTryTakesAFreeLock) { EXPECT_TRUE(mine.domain().try_lock()); }

TEST_F(OpenMany, TheFirstLockWaitsForAHolderAndHearsOfItsDeath) {
  const Guard held = theirs.domain().lock().value();
  EXPECT_TRUE(mine.domain().try_lock().is(Errc::busy));
  scene.revoke(owner);
  EXPECT_TRUE(mine.domain().lock()->dirty());
}

TEST_F(OpenMany, TheFirstAppendFindsAGrowth) {
  theirs.domain().grow(4 * kPage).value();
  mine.append(bytes("row")).value();
  EXPECT_EQ(mine.domain().size(), 4 * kPage);
  EXPECT_EQ(rows_unlocked(theirs), Texts{"row"});
}

TEST_F(OpenMany, TheFirstAppendDoesNotReachALaterDomain) {
  owner.table.remove("b").value();
  const Column later = owner.column("b");
  EXPECT_TRUE(mine.append(bytes("row")).is(Errc::deleted));
  EXPECT_TRUE(mine.domain().lock().is(Errc::deleted));
  EXPECT_EQ(rows_unlocked(later), Texts{});
}

TEST(ManyNames, ShareTheirRoundTripsToFourStripes) {
  constexpr auto kRoundTrip = 10ms;
  sim::World world({.servers = {{.round_trip = kRoundTrip}}});
  world.format({.peers = 4, .domains = 2048, .size = 1 << 28, .dead_after = 10s, .stripes = 4});
  Texts names(2048);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = std::to_string(i);
  const auto round_trips_to_open = [&] {
    const Table table = world.start_process().open().value();
    const auto start = world.now();
    table.domains(names, kPage).value();
    return (world.now() - start) / kRoundTrip;
  };
  const Table remover = world.start_process().open().value();
  const auto before_removal = world.now();
  remover.remove_all(names).value();
  EXPECT_LE((world.now() - before_removal) / kRoundTrip, 200) << "to find that none is there";
  EXPECT_LE(round_trips_to_open(), 100) << "to create them";
  EXPECT_LE(round_trips_to_open(), 45);
}

Texts numbered_names(std::size_t first, std::size_t count) {
  Texts names;
  for (std::size_t number = first; number < first + count; ++number) names.push_back(std::to_string(number));
  return names;
}

class ManyServedNames : public testing::Test {
 protected:
  static constexpr auto kRoundTrip = 10ms;

  ManyServedNames() {
    world.format({.peers = 4, .domains = 16'384, .size = 1 << 30, .dead_after = 10s, .stripes = 4});
  }

  Table open() { return world.start_process().open().value(); }
  std::int64_t round_trips_of(const std::function<void()>& call) {
    const auto start = world.now();
    call();
    return (world.now() - start) / kRoundTrip;
  }

  sim::World world{{.servers = {{.round_trip = kRoundTrip}}}};
};

TEST_F(ManyServedNames, OneCreationTakesFewRoundTrips) {
  const Table table = open();
  for (const std::string& name : numbered_names(0, 8)) table.domain(name, kPage).value();
  for (const std::string& name : numbered_names(8, 4))
    EXPECT_LE(round_trips_of([&] { table.domain(name, kPage).value(); }), 12) << name;
}

// So many names are not bound at their opening, and the catalogue is read once, in ranges.
TEST_F(ManyServedNames, AreCreatedAndOpenedInFewRoundTrips) {
  const Texts names = numbered_names(0, 12'000);
  const Table creator = open(), opener = open();
  std::vector<Domain> made, opened;
  EXPECT_LE(round_trips_of([&] { made = creator.domains(names, kPage).value(); }), 75);
  EXPECT_LE(round_trips_of([&] { opened = opener.domains(names).value(); }), 50);
  for (std::size_t i = 0; i < names.size(); ++i) ASSERT_EQ(opened[i].name(), names[i]);
  Column(made.back()).append(bytes("row")).value();
  EXPECT_EQ(rows_unlocked(Column(opened.back())), Texts{"row"});
  EXPECT_THAT(detail::check_catalogue(world.memory(), world.layout()), testing::IsEmpty());
}

// A memory that says that it is a network counts the lines that are read.
TEST(ManyNames, ALaterBatchReadsNoMoreThanTheFirst) {
  sim::World world({.stated_latency = detail::Latency{}});
  world.format({.peers = 2, .domains = 8192, .size = 1 << 28, .dead_after = 10s});
  const Table table = world.start_process().open().value();
  const auto accesses_to_create = [&](std::size_t first, std::size_t count) {
    const std::uint64_t before = world.thread_accesses();
    table.domains(numbered_names(first, count), kPage).value();
    return world.thread_accesses() - before;
  };
  const std::uint64_t at_first = accesses_to_create(0, 100);
  accesses_to_create(100, 2000);
  EXPECT_LT(accesses_to_create(2100, 100), 3 * at_first / 2);
}

// The call has seen that none of its names exists, and another peer then makes one of its second batch.
TEST(ManyNames, GetOneDomainEachWheneverAnotherPeerCreatesOneOfThem) {
  const Texts names = numbered_names(0, 1100);
  for (auto delay = 0us; delay < 20ms; delay += 1ms) {
    sim::World world({.servers = {{.round_trip = 1ms}}});
    world.format({.peers = 2, .domains = 2048, .size = 1 << 26, .dead_after = 10s});
    sim::Process& rival = world.start_process();
    const Table theirs = rival.open().value(), mine = world.start_process().open().value();
    for (const Table& table : {theirs, mine})
      table.domain(std::to_string(table.identity().seat) + "s", kPage).value();
    auto one = rival.async([&] {
      rival.sleep_for(delay);
      return theirs.domain(names[1030], kPage);
    });
    // A pause at its first hold lets the other's request reach the desk.
    world.process(1).before_read(world.layout().domain(0).record(), [&] {
      world.process(1).before_write(world.layout().domain(0).claim(),
                                    [&] { world.process(1).pause_for(3ms); });
    });
    mine.domains(names, kPage).value();
    EXPECT_TRUE(one.get());
    EXPECT_EQ(mine.list()->size(), names.size() + 2) << delay.count();
  }
}

TEST_F(ManyServedNames, OneWhoseEntryIsDamagedIsNotMadeAgain) {
  const Table table = open();
  table.domain("7", kPage).value();
  detail::write_line(world.memory(), world.layout().entry(1) + detail::kLineBytes, {});
  EXPECT_TRUE(table.domains(numbered_names(0, 300), kPage).is(Errc::corrupt));
}

TEST_F(ManyServedNames, ThatAreRepeatedInALaterBatchAreMadeOnce) {
  Texts names = numbered_names(0, 4200);
  names[4100] = names[5];
  const Table table = open();
  table.domains(names, kPage).value();
  EXPECT_EQ(table.list()->size(), names.size() - 1);
}

TEST_F(ManyServedNames, AreFoundWhileOthersComeAndGo) {
  const Texts names = numbered_names(0, 300);
  sim::Process& churner = world.start_process();
  const Table theirs = churner.open().value(), mine = open();
  const std::vector<Domain> made = theirs.domains(names, kPage).value();
  for (const std::size_t number : {0, 150, 299}) Column(made[number]).append(bytes(names[number])).value();
  bool done = false;
  auto churn = churner.async([&] {
    while (!done) {
      theirs.domain("passing", kPage).value();
      made[150].grow(made[150].size() + kPage).value();
      theirs.remove("passing").value();
    }
  });
  for (int round = 0; round < 20; ++round) {
    const std::vector<Domain> opened = mine.domains(names).value();
    for (const std::size_t number : {0, 150, 299})
      EXPECT_EQ(rows_unlocked(Column(opened[number])), Texts{names[number]});
  }
  done = true;
  churn.get();
  EXPECT_EQ(mine.list()->size(), names.size());
}

}  // namespace
}  // namespace fablock::test
