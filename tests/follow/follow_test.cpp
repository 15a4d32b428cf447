// Followers in the simulator, on memory and through mirrors.
#include "follow/following.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct FollowScene {
  explicit FollowScene(bool mirrors, std::uint64_t seed = 1, std::uint32_t domains = 20)
      : world({.seed = seed,
               .servers = mirrors ? std::optional(sim::ServerOptions{.mirrors = 3}) : std::nullopt}) {
    world.format({.peers = 4, .domains = domains, .size = 32 << 20, .stripes = 2});
    writer = &join();
  }
  ~FollowScene() { world.shut_down(); }

  // The follower shares the first writer's cache.
  Peer& join() {
    sim::Process& process = world.start_process(peers.size());
    peers.push_back({process, process.open().value()});
    return peers.back();
  }
  void follow(const std::vector<Cursor>& cursors) {
    sim::Process& process = world.start_process(0);
    follower = detail::Following::open(process.platform(), process.pool(), cursors, Deadline::never());
  }
  // False if nothing came.
  bool read(detail::Duration timeout) {
    const std::vector<Update> all = follower->read(timeout).value();
    std::set<std::string> names;
    for (const Update& news : all) {
      EXPECT_TRUE(names.insert(news.name).second);
      EXPECT_NE(news.rows.rows.empty(), !news.error);
      for (std::size_t row = 0; row < news.rows.rows.size(); ++row)
        seen[news.name].push_back(as_text(news.rows[row]));
      if (news.error) errors.push_back(news);
    }
    return !all.empty();
  }
  void catch_up() {
    while (read(0s)) continue;
  }

  sim::World world;
  std::deque<Peer> peers;
  Peer* writer = nullptr;
  std::optional<Follower> follower;
  std::map<std::string, Texts> seen;
  std::vector<Update> errors;
};

// A follower of many columns goes by the stripes' news.
enum class Setting : std::uint8_t { memory, mirrors, many_columns };

std::string name_of(const testing::TestParamInfo<Setting>& info) {
  return std::array{"memory", "mirrors", "many_columns"}.at(static_cast<std::size_t>(info.param));
}

class Follow : public testing::TestWithParam<Setting>, public FollowScene {
 protected:
  Follow() : FollowScene(GetParam() != Setting::memory, 1, GetParam() == Setting::many_columns ? 60 : 20) {
    std::vector<Cursor> cursors{{"a"}, {"b"}};
    Texts idle;
    while (GetParam() == Setting::many_columns && idle.size() < 40)
      cursors.push_back({idle.emplace_back(std::to_string(idle.size()))});
    writer->table.domains(idle, kPage).value();
    follow(cursors);
    if (!idle.empty()) catch_up();
  }

  const Column a = writer->column("a"), b = writer->column("b");
};

TEST_P(Follow, RemovedNameStopsFollower) {
  follower->descriptor().value();
  a.append(bytes("unread")).value();
  world.run_for(100ms);
  follower->remove("a").value();
  b.append(bytes("row")).value();
  EXPECT_TRUE(read(1s));
  EXPECT_THAT(seen["b"], ElementsAre("row"));
}

TEST_P(Follow, GivesWhatWasCommittedBeforeItWasAskedEvenWithNoTime) {
  EXPECT_FALSE(read(0s));
  for (const detail::Duration quiet : {0ms, 1ms, 1500ms}) {
    EXPECT_FALSE(read(quiet));
    a.append(bytes("one")).value();
    EXPECT_TRUE(read(0s));
  }
  catch_up();
  EXPECT_THAT(seen["a"], ElementsAre("one", "one", "one"));
  EXPECT_THAT(seen["b"], IsEmpty());
}

TEST_P(Follow, NeverGivesADraft) {
  Guard guard = a.domain().lock().value();
  {
    const Draft abandoned(guard, bytes("draft"));
    EXPECT_FALSE(read(50ms));
  }
  append(guard, bytes("row")).value();
  catch_up();
  EXPECT_THAT(seen["a"], ElementsAre("row"));
}

TEST_P(Follow, SeesARowWithinTwentyMillisecondsAfterALongQuiet) {
  for (const detail::Duration quiet : {2001ms, 2005ms, 2009ms, 2013ms}) {
    detail::Time committed_at;
    auto writing = writer->process.async([&] {
      writer->process.sleep_for(quiet);
      a.append(bytes("late")).value();
      committed_at = world.now();
    });
    ASSERT_TRUE(read(10s));
    const detail::Time seen_at = world.now();
    writing.get();
    EXPECT_LT(seen_at - committed_at, GetParam() != Setting::memory ? 35ms : 20ms)
        << "three replicated round trips come on top";
  }
}

TEST_P(Follow, SaysWhatWasDroppedAndGoesOn) {
  a.append(bytes("dropped")).value();
  truncate_all(a);
  const Position kept = a.append(bytes("kept")).position;
  catch_up();
  ASSERT_EQ(errors.size(), 1U);
  EXPECT_EQ(errors[0].error->code(), Errc::truncated);
  EXPECT_EQ(errors[0].next, kept);
  EXPECT_THAT(seen["a"], ElementsAre("kept"));
}

TEST_P(Follow, GoesThroughLapsTruncationsAndGrowths) {
  Texts written;
  for (std::size_t row = 0; row < 40; ++row) {
    a.append(bytes(written.emplace_back(pattern(700 + row, row)))).value();
    if (row % 13 == 5) a.domain().grow(a.domain().size() + kPage).value();
    catch_up();
    truncate_all(a);
  }
  EXPECT_EQ(seen["a"], written);
  EXPECT_THAT(errors, IsEmpty());
}

TEST_P(Follow, DropsADeletedColumnAndNeverTakesItsNamesakeForIt) {
  catch_up();
  writer->table.remove("a").value();
  writer->column("a").append(bytes("stranger")).value();
  b.append(bytes("row")).value();
  catch_up();
  ASSERT_EQ(errors.size(), 1U);
  EXPECT_EQ(errors[0].error->code(), Errc::deleted);
  EXPECT_THAT(seen["a"], IsEmpty());
  EXPECT_THAT(seen["b"], ElementsAre("row"));
  EXPECT_TRUE(follower->remove("a").is(Errc::not_found));
}

TEST_P(Follow, AddsAllOrNoneAndRemoves) {
  const Position second = (a.append(bytes("first")).value(), a.append(bytes("second")).position);
  b.append(bytes("row")).value();
  writer->table.domain("plain", kPage)->lock()->write(0, bytes("bytes")).value();
  follower->remove("b").value();
  EXPECT_TRUE(follower->add(std::vector<Cursor>{{"b"}, {"missing"}}).is(Errc::not_found));
  EXPECT_TRUE(follower->add(std::vector<Cursor>{{"b"}, {"plain"}}).is(Errc::invalid_argument));
  follower->add(std::vector<Cursor>{{"a", second}}).value();
  catch_up();
  EXPECT_THAT(seen["a"], ElementsAre("second"));
  EXPECT_THAT(seen["b"], IsEmpty());
}

TEST_P(Follow, NamesACursorThatIsNoRowsPosition) {
  const Position start = a.append(bytes(pattern(200))).position;
  follower->add(std::vector<Cursor>{{"a", start + 1}, {"b", start + 9}}).value();
  catch_up();
  std::ranges::sort(errors, {}, &Update::name);
  ASSERT_EQ(errors.size(), 2U);
  EXPECT_EQ(errors[0].error->code(), Errc::invalid_argument);
  EXPECT_EQ(errors[1].error->code(), Errc::out_of_range);
}

INSTANTIATE_TEST_SUITE_P(, Follow, testing::Values(Setting::memory, Setting::mirrors, Setting::many_columns),
                         name_of);

TEST(FollowFaults, GivesExactlyTheColumnsRowsWhereverTheirWriterIsKilled) {
  bool struck = true;
  for (std::uint64_t step = 1; struck && !HasFailure(); step += kSanitized ? 23 : 2) {
    SCOPED_TRACE(step);
    FollowScene scene(false, step);
    sim::Process& victim = scene.writer->process;
    const std::vector<Column> columns = scene.writer->columns({"a", "b"}),
                              heirs = scene.join().columns({"a", "b"});
    scene.follow({{"a"}, {"b"}});
    victim.at_step(
        step, [&] { victim.kill(); }, "task");
    const auto writing = victim.async([&] {
      columns[0].append(bytes("alone")).value();
      append_all(columns, bytes("both")).value();
      columns[0].domain().grow(2 * kPage).value();
    });
    while (!writing.done()) scene.read(20us);
    struck = !victim.alive();
    for (const Column& column : heirs) column.append(bytes("heir")).value();
    scene.catch_up();
    EXPECT_EQ(scene.seen["a"], rows_locked(heirs[0]));
    EXPECT_EQ(scene.seen["b"], rows_locked(heirs[1]));
    EXPECT_THAT(scene.errors, IsEmpty());
  }
}

TEST(FollowCosts, MayBeSecondsForOneSearch) {
  sim::World world({.servers = {{.round_trip = 50ms, .memory = true}}});
  world.format({.peers = 2, .domains = 4, .size = 64 << 20, .dead_after = 10s});
  const Table table = world.start_process().open().value();
  const Column column(table.domain("x", 16 << 20).value());
  column.append(std::vector<std::byte>(8 << 20)).value();
  const std::vector<Cursor> inside_the_row{{"x", column.bounds()->tail - 1}};
  sim::Process& process = world.start_process();
  Follower follower =
      detail::Following::open(process.platform(), process.pool(), inside_the_row, Deadline::never());
  const std::vector<Update> news = follower.read(15s).value();
  ASSERT_EQ(news.size(), 1U);
  EXPECT_EQ(news[0].error.value().code(), Errc::invalid_argument);
}

TEST(FollowCosts, LeaveABusyColumnTheRoomThatQuietOnesDoNotNeed) {
  FollowScene scene(false, 1, 200);
  std::vector<Cursor> cursors{{"busy"}};
  const Column busy = scene.writer->column("busy", 1 << 20);
  for (int row = 0; row < 4; ++row) busy.append(bytes(pattern(100'000))).value();
  while (cursors.size() < 200) {
    cursors.push_back({std::to_string(cursors.size())});
    scene.writer->column(cursors.back().name).append(bytes("row")).value();
  }
  scene.follow(cursors);
  scene.read(1s);
  EXPECT_EQ(scene.seen["busy"].size(), 4U);
}

TEST(FollowCosts, AreAFewRoundTripsHoweverManyColumnsHaveGrown) {
  FollowScene scene(true, 1, 200);
  Texts names;
  std::vector<Cursor> cursors;
  while (names.size() < 200) cursors.push_back({names.emplace_back(std::to_string(names.size()))});
  const std::vector<Domain> domains = scene.writer->table.domains(names, kPage).value();
  for (const Domain& domain : domains) Column(domain).submit(bytes("row")).value();
  flush(scene.writer->table).value();
  const detail::Time start = scene.world.now();
  scene.follow(cursors);
  scene.catch_up();
  EXPECT_EQ(scene.seen.size(), names.size());
  EXPECT_LT(scene.world.now() - start, 200ms);
}

}  // namespace
}  // namespace fablock::test
