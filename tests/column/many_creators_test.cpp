// Creations by many peers at once, which share holds of the catalogue through its desk.
#include "catalogue/desk_lines.hpp"
#include "catalogue/lines.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class ManyCreators : public testing::Test {
 protected:
  static constexpr auto kRoundTrip = 30ms;

  void start(std::uint32_t count, std::uint32_t stripes = 2, std::uint32_t domains = 1024) {
    world.format(
        {.peers = count, .domains = domains, .size = 1 << 30, .dead_after = 10s, .stripes = stripes});
    for (std::uint32_t peer = 0; peer < count; ++peer) {
      sim::Process& process = world.start_process();
      peers.push_back({process, process.open().value()});
    }
  }

  sim::Task<Result<Domain>> create(Peer& peer, const std::string& name, std::uint64_t size = kPage,
                                   Deadline deadline = Deadline::never()) {
    return peer.process.async(
        [&peer, name, size, deadline] { return peer.table.domain(name, size, deadline); });
  }

  // The first peer shuts the door, and stops before it has the lock. Whoever comes next must use the desk.
  sim::Task<Result<Domain>> start_a_slow_runner() {
    Peer& runner = peers.front();
    auto task = create(runner, "runners");
    EXPECT_TRUE(world.run_until([&] { return detail::read_word(world.memory(), detail::kDeskDoor) != 0; }));
    runner.process.pause();
    return task;
  }

  Texts names() {
    Texts all;
    for (const detail::DomainEntry& entry : detail::list_domains(world.memory(), world.layout()))
      all.push_back(entry.name);
    EXPECT_THAT(detail::check_catalogue(world.memory(), world.layout()), testing::IsEmpty());
    return all;
  }

  int marks(std::string_view branch) { return seen[std::string(branch)]; }

  void SetUp() override {
    world.on_mark(
        [this](sim::Process&, std::string_view branch, std::uint64_t) { ++seen[std::string(branch)]; });
  }
  void TearDown() override { world.shut_down(); }

  std::map<std::string, int> seen;
  sim::World world{{.servers = {{.round_trip = kRoundTrip}}}};
  std::deque<Peer> peers;
};

// Holds that took turns would make four a second.
TEST_F(ManyCreators, MakeTwoHundredColumnsASecondWithLimitsAndRows) {
  constexpr std::uint64_t kColumns = 400;
  start(24, 4);
  Column::open_all(peers[0].table, Texts{"first"}, kPage, {.bytes = 1000}).value();
  world.run_for(3s);
  std::vector<detail::Duration> waits;
  std::vector<sim::Task<void>> calls;
  for (std::uint64_t i = 0; i < kColumns; ++i) {
    Peer& peer = peers[world.random(peers.size())];
    calls.push_back(peer.process.async([&, i, start = world.now() + i * 5ms] {
      peer.process.sleep_until(start);
      const Texts name{std::to_string(i)};
      const Column column = Column::open_all(peer.table, name, kPage, {.bytes = 1000 + i}).value().front();
      waits.push_back(world.now() - start);
      column.append(bytes(name[0])).value();
      EXPECT_EQ(rows_unlocked(column), name);
      EXPECT_EQ(column.retention()->bytes, 1000 + i);
    }));
  }
  for (sim::Task<void>& call : calls) call.get();
  EXPECT_EQ(names().size(), kColumns + 1);
  std::ranges::sort(waits);
  EXPECT_LE(waits[kColumns / 2] / kRoundTrip, 28);
  EXPECT_LE(waits.back() / kRoundTrip, 50);
}

TEST_F(ManyCreators, WhoAskForOneNameGetOneDomain) {
  start(6);
  std::vector<sim::Task<Result<Domain>>> calls;
  for (Peer& peer : peers) calls.push_back(create(peer, "same"));
  for (auto& call : calls) Column(call.get().value()).append(bytes("row")).value();
  EXPECT_EQ(marks("desk.answered"), 5);
  EXPECT_EQ(names(), Texts{"same"});
  EXPECT_EQ(rows_unlocked(peers[0].column("same")), Texts(6, "row"));
}

TEST_F(ManyCreators, ARefusalReachesOnlyItsOwnCaller) {
  start(3);
  auto runner = start_a_slow_runner();
  auto huge = create(peers[1], "huge", 1 << 30), small = create(peers[2], "small");
  world.run_for(6 * kRoundTrip);
  peers[0].process.resume();
  EXPECT_TRUE(huge.get().is(Errc::pool_full));
  EXPECT_TRUE(small.get() && runner.get());
  EXPECT_EQ(marks("desk.taken"), 2);
  EXPECT_THAT(names(), testing::UnorderedElementsAre("runners", "small"));
}

TEST_F(ManyCreators, GoOnWithoutARunnerThatHasStopped) {
  start(8);
  auto runner = start_a_slow_runner();
  std::vector<sim::Task<Result<Domain>>> calls;
  for (std::size_t i = 1; i < peers.size(); ++i) calls.push_back(create(peers[i], std::to_string(i)));
  for (auto& call : calls) EXPECT_TRUE(call.get(100 * kRoundTrip));
  EXPECT_LE(marks("desk.withdrawn"), 3) << "the others leave it to the first who loses patience";
  peers[0].process.resume();
  EXPECT_TRUE(runner.get());
}

TEST_F(ManyCreators, NothingIsMadeForOneThatIsKnownToBeDead) {
  start(3);
  auto runner = start_a_slow_runner();
  auto dead = create(peers[1], "dead");
  ASSERT_TRUE(world.run_until([&] { return marks("desk.asked") != 0; }));
  world.run_for(kRoundTrip);
  peers[1].process.kill();
  peers[1].process.revoke();
  peers[0].process.resume();
  peers[0].process.pause_for(5s);
  world.run_for(4s);
  EXPECT_TRUE(create(peers[2], "later").get() && runner.get());
  EXPECT_THAT(names(), testing::UnorderedElementsAre("runners", "later"));
}

TEST_F(ManyCreators, ARequestIsNotServedAgainOnceItsDomainHasBeenRemoved) {
  start(2);
  auto first = create(peers[0], "a"), second = create(peers[1], "b");
  ASSERT_TRUE(first.get() && second.get());
  ASSERT_EQ(marks("desk.answered"), 1);
  peers[0].table.remove_all(Texts{"a", "b"}).value();
  for (const Peer& peer : peers) peer.table.domain("c", kPage).value();
  EXPECT_EQ(names(), Texts{"c"});
}

// A reader that found a change under way would have to search every entry for a name that is not there.
TEST_F(ManyCreators, NoReaderSeesTheRootChanging) {
  start(4);
  for (const std::string name : {"a", "b"}) peers[0].column(name);
  std::vector<sim::Task<Result<Domain>>> calls;
  for (Peer& peer : peers) calls.push_back(create(peer, std::to_string(calls.size())));
  for (; !std::ranges::all_of(calls, &sim::Task<Result<Domain>>::done); world.run_for(kRoundTrip / 8))
    ASSERT_FALSE(detail::read_root(world.memory(), world.layout()).changing());
  EXPECT_EQ(names().size(), 6);
}

TEST_F(ManyCreators, NoEntryIsLiveBeforeItsStripeHasItsLines) {
  start(2);
  for (const std::string name : {"a", "b"}) peers[0].column(name);
  // The next domain goes to stripe 1, which has just answered the plan's reads.
  peers[0].process.before_write(world.layout().domain(3).record(),
                                [&] { world.servers().server(1).pause_for(1s); });
  auto call = create(peers[0], "c");
  world.run_for(900ms);
  EXPECT_EQ(names().size(), 2);
  EXPECT_TRUE(call.get());
}

// A stripe's first domain takes the gap after the offers, whose links lie in that stripe.
TEST(OneCreator, KilledAtAnyStepLeavesTheFreeSpaceOfEveryStripeWhole) {
  at_every_step([](std::uint64_t step) {
    Scene scene(1, {.peers = 3, .domains = 20, .size = 4 << 20, .stripes = 2});
    Peer &victim = scene.join(), &next = scene.join();
    const bool struck =
        scene.crash(victim, step, sim::Fate::landed, [&] { std::ignore = victim.table.domain("a", kPage); });
    next.columns({"b", "c"});
    EXPECT_THAT(scene.faults(), testing::IsEmpty());
    return struck;
  });
}

// Two creators, of whom the first is the runner and the second waits at the desk.
struct Pair {
  static constexpr auto kRoundTrip = 1ms;

  Pair() {
    world.format({.peers = 3, .domains = 16, .size = 16 << 20, .dead_after = 100ms, .stripes = 2});
    for (int peer = 0; peer < 2; ++peer) {
      sim::Process& process = world.start_process();
      peers.push_back({process, process.open().value()});
      peers.back().columns({detail::text("old", peer), detail::text("older", peer)});
    }
  }
  ~Pair() { world.shut_down(); }

  bool exists(std::string_view name) {
    return detail::find_domain(world.memory(), world.layout(), name).has_value();
  }

  sim::World world{{.servers = {{.round_trip = kRoundTrip}}}};
  std::deque<Peer> peers;
};

TEST(TwoCreators, OneThatTimesOutAtAnyMomentHasCreatedNothing) {
  std::map<std::string, int> endings;
  for (detail::Duration patience = 1500us; patience < 9ms; patience += 250us) {
    for (const auto head_start : {100us, 600us}) {
      Pair pair;
      pair.world.on_mark(
          [&](sim::Process&, std::string_view branch, std::uint64_t) { ++endings[std::string(branch)]; });
      auto runner = pair.peers[0].process.async([&] { return pair.peers[0].table.domain("runners", kPage); });
      pair.world.run_for(head_start);
      pair.peers[0].process.pause_for(2ms);
      const Result<Domain> made = pair.peers[1].table.domain("hurried", kPage, patience);
      EXPECT_TRUE(runner.get());
      pair.peers[0].column("later");
      EXPECT_TRUE(made || made.is(Errc::timeout)) << made.error().what();
      EXPECT_EQ(pair.exists("hurried"), bool(made)) << patience.count();
    }
  }
  for (const char* branch : {"desk.withdrawn", "desk.taken_already", "desk.dropped", "desk.answered"})
    EXPECT_GT(endings[branch], 0) << branch;
}

TEST(TwoCreators, TheOneThatWaitsOutlastsTheRunnersDeathAtAnyStep) {
  at_every_step([](std::uint64_t step) {
    Pair pair;
    sim::Process& victim = pair.peers[0].process;
    victim.at_step(
        4 * step, [&] { victim.kill(); }, "task");
    auto runner = victim.async([&] { return pair.peers[0].table.domain("runners", kPage); });
    pair.world.run_for(100us);
    const Column column =
        Column::open_all(pair.peers[1].table, Texts{"mine"}, kPage, {.bytes = 1000}).value().front();
    column.append(bytes("row")).value();
    EXPECT_EQ(column.retention()->bytes, 1000);
    pair.world.run_until([&] { return runner.done(); });
    pair.peers[1].column("later");
    EXPECT_EQ(rows_unlocked(pair.peers[1].column("mine")), Texts{"row"});
    EXPECT_THAT(detail::check_catalogue(pair.world.memory(), pair.world.layout()), testing::IsEmpty());
    return !victim.alive();
  });
}

TEST(TwoCreators, OneWhoseRequestIsTakenByAnOwnerThatStopsIsInDoubtAtItsDeadline) {
  Pair pair;
  sim::Process& owner = pair.peers[0].process;
  owner.at_mark("desk.taken", [&] { owner.pause_for(80ms); });
  auto runner = owner.async([&] { return pair.peers[0].table.domain("runners", kPage); });
  pair.world.run_for(100us);
  const detail::Time start = pair.world.now();
  EXPECT_TRUE(pair.peers[1].table.domain("mine", kPage, 10ms).is(Errc::unavailable));
  EXPECT_LT(pair.world.now() - start, 40ms);
  EXPECT_TRUE(runner.get());
  EXPECT_TRUE(pair.exists("mine"));
}

}  // namespace
}  // namespace fablock::test
