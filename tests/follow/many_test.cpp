// Followers of many columns and datasets, through a simulated server. They go by the stripe's news.
#include <random>

#include "column/owner.hpp"
#include "follow/following.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ManyScene : public StewardScene {
 public:
  explicit ManyScene(std::uint32_t count, std::uint64_t size = kPage, detail::Duration round_trip = 100us,
                     std::uint32_t stripes = 1)
      : StewardScene({.servers = {{.round_trip = round_trip, .memory = true}}},
                     {.peers = 4,
                      .domains = count + 40,
                      .size = count * size * 5 / 4 + (16 << 20),
                      .dead_after = 10s,
                      .stripes = stripes}) {
    while (names.size() < count) names.push_back(std::to_string(names.size()));
    domains = owner.table.domains(names, size).value();
  }

  void follow(const Texts& followed) {
    std::vector<Cursor> cursors;
    for (const std::string& name : followed) cursors.push_back({name});
    follower = detail::Following::open(reader.platform(), reader.pool(), cursors, Deadline::never());
  }
  bool read(detail::Duration timeout) {
    const std::vector<Update> all = follower->read(timeout).value();
    for (const Update& news : all) {
      EXPECT_FALSE(news.error) << news.error->what();
      for (std::size_t row = 0; row < news.rows.rows.size(); ++row)
        seen[news.name].push_back(as_text(news.rows[row]));
      if (news.snapshot) ids[news.name] = ids[news.name] + ids_in(*news.snapshot);
      if (news.snapshot) width = news.snapshot->schema().size();
    }
    return !all.empty();
  }
  void catch_up() {
    while (read(0s)) continue;
  }

  struct Cost {
    detail::Duration time;
    std::uint64_t requests, request_bytes, answer_bytes;
  };
  // The answers are the follower's and everybody else's.
  Cost cost_of(const std::function<void()>& work) {
    sim::Wires& wires = world.servers().wires();
    const sim::Machine server = world.servers().server(0).machine();
    const auto counts = [&] {
      return Cost{world.now().time_since_epoch(), wires.packets(reader.number(), server),
                  wires.bytes_from(reader.number()), wires.bytes_from(server)};
    };
    const Cost before = counts();
    work();
    const Cost after = counts();
    return {after.time - before.time, after.requests - before.requests,
            after.request_bytes - before.request_bytes, after.answer_bytes - before.answer_bytes};
  }

  sim::Process& reader = world.start_process(9);
  Texts names;
  std::vector<Domain> domains;
  std::optional<Follower> follower;
  std::map<std::string, Texts> seen;
  std::map<std::string, Ids> ids;
  std::size_t width = 0;
};

// Each record that is read takes at least two bytes of a request.
TEST(FollowMany, IdleColumnsAreNotRead) {
  ManyScene scene(1000);
  scene.follow(scene.names);
  EXPECT_FALSE(scene.read(2s));
  const auto cost = scene.cost_of([&] { EXPECT_FALSE(scene.read(1s)); });
  EXPECT_LE(cost.requests, 70U);
  EXPECT_LT(cost.request_bytes / cost.requests, 40U);
}

TEST(FollowMany, AnIdleFollowerCostsTheOtherMirrorsNothing) {
  StewardScene scene(StewardScene::through_mirrors(),
                     {.peers = 4, .domains = 20, .size = 4 << 20, .dead_after = 600s});
  std::vector<Cursor> cursors;
  while (cursors.size() < 20) cursors.push_back({scene.column(std::to_string(cursors.size()), kPage).name});
  sim::Process& reader = scene.world.start_process();
  const Follower follower =
      detail::Following::open(reader.platform(), reader.pool(), cursors, Deadline::never());
  EXPECT_THAT(follower.read(1500ms).value(), IsEmpty());
  sim::Servers& servers = scene.world.servers();
  const auto packets_among_mirrors_in = [&](const std::function<void()>& work) {
    const auto count = [&] {
      std::uint64_t packets = 0;
      for (std::uint32_t mirror = 0; mirror < 3; ++mirror)
        packets += servers.wires().packets(servers.leader(0).machine(), servers.server(0, mirror).machine());
      return packets;
    };
    const std::uint64_t before = count();
    work();
    return count() - before;
  };
  const std::uint64_t followed = packets_among_mirrors_in([&] { follower.read(1s).value(); });
  EXPECT_LT(followed, packets_among_mirrors_in([&] { scene.world.run_for(1s); }) + 20);
}

TEST(FollowMany, ALockersRowCostsAFewRecords) {
  ManyScene scene(1000);
  scene.follow(scene.names);
  EXPECT_FALSE(scene.read(2s));
  const auto cost = scene.cost_of([&] {
    for (int row = 1; row <= 20; ++row) {
      Column(scene.domains[7]).append(bytes("row")).value();
      scene.catch_up();
      ASSERT_EQ(scene.seen["7"].size(), row);
    }
  });
  EXPECT_LT(cost.request_bytes / 20, 300U);
}

// The list's ring is small here, so it goes round several times.
TEST(FollowMany, AStewardsRowsCostWhatTheyAreAndFollowTheirReceipts) {
  ManyScene scene(500);
  std::vector<detail::DomainEntry> entries;
  for (std::size_t i = 0; i < 40; ++i) entries.push_back(scene.column(scene.names[i * 11], kPage));
  scene.start_steward();
  PlainSender& sender = scene.add_sender();
  scene.follow(scene.names);
  scene.catch_up();
  constexpr int kRounds = 100;
  Texts sent;
  const auto cost = scene.cost_of([&] {
    for (int round = 0; round < kRounds; ++round) {
      sent.push_back(std::to_string(round));
      for (const detail::DomainEntry& entry : entries) sender.send(entry, {sent.back()});
      ASSERT_TRUE(scene.decide_all());
      scene.catch_up();
      for (const detail::DomainEntry& entry : entries) ASSERT_EQ(scene.seen[entry.name], sent);
    }
  });
  EXPECT_LT(cost.request_bytes / kRounds, 16 * entries.size());
  EXPECT_LT(cost.requests / kRounds, 5U) << "the news, the records with their frames, and the news again";
}

TEST(FollowMany, FindsTheRowsThatTheListNoLongerHas) {
  ManyScene scene(40);
  const detail::DomainEntry first = scene.column("3", kPage), busy = scene.column("busy");
  scene.start_steward();
  PlainSender& sender = scene.add_sender();
  scene.follow(scene.names);
  scene.catch_up();
  scene.verdict_of(sender.send(first, {"early"}));
  for (std::uint32_t pass = 0; pass < detail::ChangeList(scene.map).bytes() / 16 + 1; ++pass)
    scene.verdict_of(sender.send(busy, {"row"}));
  scene.catch_up();
  EXPECT_THAT(scene.seen["3"], ElementsAre("early"));
}

TEST(FollowMany, FindsTheRowsOfADamagedEntry) {
  ManyScene scene(40);
  const detail::DomainEntry column = scene.column("3", kPage);
  scene.start_steward();
  PlainSender& sender = scene.add_sender();
  scene.follow(scene.names);
  EXPECT_FALSE(scene.read(50ms));
  scene.verdict_of(sender.send(column, {"row"}));
  const std::uint32_t ring = detail::ChangeList(scene.map).bytes();
  scene.overwrite(scene.map.journal() + scene.map.journal_bytes() - ring, ring);
  scene.catch_up();
  EXPECT_THAT(scene.seen["3"], ElementsAre("row"));
}

// The steward's last pass has landed up to its records, and its successor's redo must say so.
TEST(FollowMany, FindsTheRowsOfAPassThatWasCutShort) {
  ManyScene scene(40);
  const detail::DomainEntry column = scene.column("39", kPage);
  TestSteward& steward = scene.start_steward();
  PlainSender& sender = scene.add_sender();
  scene.follow(scene.names);
  EXPECT_FALSE(scene.read(50ms));
  const detail::Address end = detail::NewsLines(scene.world.layout(), 0).end_of_list();
  ASSERT_EQ(detail::read_word(scene.world.memory(), end), 0U);
  scene.verdict_of(sender.send(column, {"row"}));
  scene.crash(steward);
  scene.overwrite(end, sizeof(std::uint64_t));
  EXPECT_FALSE(scene.read(0s));
  scene.start_steward();
  scene.catch_up();
  EXPECT_THAT(scene.seen["39"], ElementsAre("row"));
}

TEST(FollowMany, FindsARowThatNoNewsTellsOf) {
  ManyScene scene(40);
  scene.follow(scene.names);
  EXPECT_FALSE(scene.read(50ms));
  Column(scene.domains[30]).append(bytes("row")).value();
  scene.overwrite(detail::NewsLines(scene.world.layout(), 0).end_of_list(), sizeof(detail::NewsLines::Words));
  EXPECT_TRUE(scene.read(4s));
  EXPECT_THAT(scene.seen["30"], ElementsAre("row"));
}

// The two lie on different stripes. If one's record never shows the row, only a probe can find it.
TEST(FollowMany, FindsBothPartsOfARowWhereverItsWriterIsPaused) {
  bool struck = true;
  for (std::uint64_t step = 1; struck && !HasFailure(); step += kSanitized ? 5 : 1) {
    SCOPED_TRACE(step);
    ManyScene scene(36, kPage, 100us, 2);
    sim::Process& victim = scene.world.start_process(5);
    const Peer writer{victim, victim.open().value()};
    const std::vector<Column> columns = writer.columns({"1", "2"});
    scene.follow(scene.names);
    scene.read(10ms);
    scene.world.servers().wires().set_distance(victim.number(),
                                               40ms);  // The follower sees each of its writes.
    victim.at_step(
        step, [&] { victim.pause(); }, "task");
    const auto writing = victim.async([&] { append_all(columns, bytes("both")).value(); });
    for (const detail::Time end = scene.world.now() + 3100ms;
         scene.world.now() < end && scene.seen.size() < 2;)
      scene.read(end - scene.world.now());
    struck = victim.paused();
    for (const char* const name : {"1", "2"}) EXPECT_EQ(scene.seen[name], scene.rows(name));
    victim.kill();
  }
}

// This steward's news is enough for the slowest beat, which is 12 ms.
TEST(FollowMany, ABusyFollowerLooksSeldomAndStillHasEachRowSoon) {
  constexpr std::size_t kBusy = 400, kRounds = 160, kRoundsToSettle = 110;
  ManyScene scene(2 * kBusy, 2 * kPage, 100us, 2);
  std::vector<detail::DomainEntry> entries;
  for (const std::string& name : scene.names) {
    const detail::DomainEntry entry = scene.column(name, kPage);
    if (scene.world.layout().stripe_of(entry.index) == scene.map.stripe()) entries.push_back(entry);
  }
  scene.start_steward();
  PlainSender& sender = scene.add_sender();
  scene.follow(scene.names);
  scene.catch_up();
  const auto reading = scene.reader.async([&] {
    while (scene.read(1s)) continue;
  });
  const auto run = [&](std::size_t rounds) {
    for (; rounds > 0; --rounds, scene.world.run_for(2ms)) {
      for (const detail::DomainEntry& entry : entries) sender.send(entry, {"row"});
    }
    ASSERT_TRUE(scene.decide_all());
  };
  run(kRoundsToSettle);
  const auto cost = scene.cost_of([&] { run(kRounds - kRoundsToSettle); });
  EXPECT_LE(cost.requests, cost.time / 12ms + 2);
  scene.world.run_for(30ms);
  for (const detail::DomainEntry& entry : entries) ASSERT_EQ(scene.seen[entry.name].size(), kRounds);
}

// An ordinary read would ask the catalogue, on the stripe that is silent here.
TEST(FollowMany, AnOwnerThatIsAtWorkHoldsUpNoRows) {
  ManyScene scene(36, kPage, 100us, 2);
  scene.follow(scene.names);
  scene.read(50ms);
  const std::size_t first = scene.world.layout().stripe_of(scene.column("0", kPage).index) == 1 ? 0 : 1;
  const Domain& domain = scene.domains[first];
  Guard guard = domain.lock().value();
  append(guard, bytes("row")).value();
  detail::Owner(detail::holding_of(guard)).post_phase(detail::Phase::writing);
  detail::holding_of(guard).fabric().complete();
  scene.world.servers().server(0).pause_for(600ms);
  EXPECT_LT(scene.cost_of([&] { scene.read(1s); }).time, 30ms);
  EXPECT_THAT(scene.seen[scene.names[first]], ElementsAre("row"));
  detail::Owner(detail::holding_of(guard)).post_phase(detail::Phase::none);
}

// A limit of bytes raises the epoch as a growth does, so the follower must ask the catalogue.
TEST(FollowMany, AQuestionForTheCatalogueHoldsUpNoOtherColumn) {
  ManyScene scene(36, kPage, 100us, 2);
  const std::size_t first = scene.world.layout().stripe_of(scene.column("0", kPage).index) == 1 ? 0 : 1;
  const Column raised(scene.domains[first]), other(scene.domains[first + 2]);
  other.append(bytes("early")).value();
  scene.follow(scene.names);
  scene.catch_up();
  raised.keep({.bytes = kPage}).value();
  raised.append(bytes("late")).value();
  other.append(bytes("one")).value();
  scene.world.servers().server(0).pause_for(600ms);
  EXPECT_LT(scene.cost_of([&] { scene.read(1s); }).time, 30ms);
  EXPECT_THAT(scene.seen[scene.names[first + 2]], ElementsAre("early", "one"));
  EXPECT_THAT(scene.seen[scene.names[first]], IsEmpty());
  scene.read(2s);
  EXPECT_THAT(scene.seen[scene.names[first]], ElementsAre("late"));
}

TEST(FollowMany, HasEveryRowOnceItsReceiptIsThereThoughStewardsAndServersFail) {
  for (std::uint64_t seed = 1; seed <= 2 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StewardScene scene(StewardScene::through_mirrors(seed),
                       {.peers = 4, .domains = 24, .size = 8 << 20, .dead_after = 60s});
    std::vector<detail::DomainEntry> columns;
    std::vector<Cursor> cursors;
    while (columns.size() < 24)
      cursors.push_back({columns.emplace_back(scene.column(std::to_string(columns.size()), kPage)).name});
    TestSteward* steward = &scene.start_steward();
    PlainSender& sender = scene.add_sender();
    sim::Process& reader = scene.world.start_process();
    const Follower follower =
        detail::Following::open(reader.platform(), reader.pool(), cursors, Deadline::never());
    std::map<std::string, Texts> seen;
    const auto read = [&](detail::Duration timeout) {
      const std::vector<Update> all = follower.read(timeout).value();
      for (const Update& news : all) {
        for (std::size_t row = 0; row < news.rows.rows.size(); ++row)
          seen[news.name].push_back(as_text(news.rows[row]));
      }
      return !all.empty();
    };
    std::mt19937_64 random(seed);
    for (int round = 0; round < 12; ++round) {
      for (int run = 0; run < 6; ++run)
        sender.send(columns[random() % columns.size()], {std::to_string(round)});
      read(1us * (random() % 3000));
      if (round % 3 == 0) scene.crash(*steward), steward = &scene.add_steward();
      if (round % 4 == 1) scene.world.servers().leader(0).kill();
      scene.owner.column(columns[random() % columns.size()].name).append(bytes("locked")).value();
      ASSERT_TRUE(scene.decide_all());
      scene.world.servers().start_all();
      while (read(round % 4 == 1 ? 1s : 0s)) continue;
      for (const detail::DomainEntry& column : columns) ASSERT_EQ(seen[column.name], scene.rows(column.name));
    }
  }
}

// An equal share of a look would be less than a row.
TEST(FollowMany, AWideBacklogTakesAFewRoundTrips) {
  constexpr detail::Duration kRoundTrip = 20ms;
  constexpr std::size_t kRow = 1'100'000;
  ManyScene scene(20, 280 * kPage, kRoundTrip);
  const std::string row = pattern(kRow);
  for (const Domain& domain : scene.domains) Column(domain).submit(bytes(row)).value();
  flush(scene.owner.table).value();
  scene.follow(scene.names);
  const auto cost = scene.cost_of([&] {
    while (scene.seen.size() < scene.names.size() && scene.read(5s)) continue;
  });
  for (const std::string& name : scene.names) ASSERT_TRUE(scene.seen[name] == Texts{row}) << name;
  EXPECT_LT(cost.time, 30 * kRoundTrip) << "an ordinary read of each row would take over 100";
  EXPECT_LT(cost.answer_bytes, 2 * kRow * scene.names.size());
}

TEST(FollowMany, DatasetsShareTheirRoundTrips) {
  constexpr detail::Duration kRoundTrip = 2ms;
  ManyScene scene(0, 64 * kPage, kRoundTrip);
  std::vector<Dataset> datasets;
  while (datasets.size() < 24)
    datasets.push_back(
        samples(scene.owner.table, 64 * kPage, scene.names.emplace_back(std::to_string(datasets.size()))));
  EXPECT_LT(scene.cost_of([&] { scene.follow(scene.names), scene.catch_up(); }).time, 50 * kRoundTrip);
  for (sim::SampleId id = 0; id < 2; ++id) {
    for (const Dataset& dataset : datasets) append_samples(dataset, id, 1).value();
    EXPECT_LT(scene.cost_of([&] { scene.catch_up(); }).time, 10 * kRoundTrip);
  }
  for (const std::string& name : scene.names) EXPECT_EQ(scene.ids[name], ids_from(0, 2));
}

TEST(FollowMany, ADatasetsRowsComeOnceThroughPackingsBlocksAndNewColumns) {
  ManyScene scene(20);
  const Dataset dataset = samples(scene.owner.table, 32 * kPage);
  scene.names.emplace_back("events");
  scene.follow(scene.names);
  sim::SampleId end = 0;
  for (const std::size_t count : {1, 1, 3, 200, 1, 2}) {
    for (int time = 0; time < (count == 200 ? 1 : 25); ++time, end += count) {
      append_samples(dataset, end, count).value();
      if (time % 4 == 0) scene.catch_up();
    }
    ASSERT_EQ(scene.ids["events"], ids_from(0, end));
  }
  dataset.add_column("note", "string").value();
  append_samples(dataset, end, 1).value();
  const std::vector<Update> news = scene.follower->read(1s).value();
  ASSERT_EQ(news.size(), 1U);
  EXPECT_EQ(news[0].snapshot.value().schema().size(), scene.width + 1);
  EXPECT_EQ(news[0].next, end + 1);
}

}  // namespace
}  // namespace fablock::test
