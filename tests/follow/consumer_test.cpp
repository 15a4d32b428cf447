// Consumers in the simulator, on memory and through mirrors.
#include <random>

#include "follow/consuming.hpp"
#include "sim/net/servers.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Cursors = std::map<std::string, std::uint64_t>;
using Seen = std::map<std::string, Texts>;

Seen read_all_of(const Consumer& consumer) {
  Seen seen;
  for (std::vector<Update> all; !(all = consumer.read(0s).value()).empty();) {
    for (const Update& news : all) {
      EXPECT_FALSE(news.error) << news.error->what();
      for (std::size_t row = 0; row < news.rows.rows.size(); ++row)
        seen[news.name].push_back(as_text(news.rows[row]));
    }
  }
  return seen;
}

Cursors committed(const Consumer& consumer) {
  Cursors all;
  for (const auto& [name, next] : consumer.committed()) all[name] = next;
  return all;
}

struct ConsumerScene {
  explicit ConsumerScene(bool mirrors, std::uint64_t seed = 1, std::uint32_t domains = 20)
      : world({.seed = seed,
               .servers = mirrors ? std::optional(sim::ServerOptions{.mirrors = 3}) : std::nullopt}) {
    world.format({.peers = 6, .domains = domains, .size = (32 << 20) + 2 * domains * kPage, .stripes = 2});
    writer = &join();
  }
  ~ConsumerScene() { world.shut_down(); }

  Peer& join() {
    sim::Process& process = world.start_process(peers.size());
    peers.push_back({process, process.open().value()});
    return peers.back();
  }
  static Consumer open(const Peer& peer, const Texts& columns = {"a", "b"}) {
    return Consumer::open(peer.table, "it", columns).value();
  }
  Column log() const { return Column(writer->table.find(".consumer/it").value()); }

  sim::World world;
  std::deque<Peer> peers;
  Peer* writer = nullptr;
};

class Consume : public testing::TestWithParam<bool>, public ConsumerScene {
 protected:
  Consume() : ConsumerScene(GetParam()) {}

  const Column a = writer->column("a"), b = writer->column("b");
  Peer& reader = join();
};

TEST_P(Consume, GoesOnFromItsLastCommit) {
  a.append(bytes("committed")).value();
  const Consumer first = open(reader);
  EXPECT_EQ(read_all_of(first), (Seen{{"a", {"committed"}}}));
  first.commit().value();
  append_all(std::array{a, b}, bytes("read")).value();
  EXPECT_EQ(read_all_of(first).size(), 2U);
  reader.process.kill();
  EXPECT_EQ(read_all_of(open(join())), (Seen{{"a", {"read"}}, {"b", {"read"}}}));
}

TEST_P(Consume, ShutsOutItsEarlierOpening) {
  a.append(bytes("row")).value();
  const Consumer first = open(reader);
  read_all_of(first);
  const Cursors before = committed(first);
  const Consumer second = open(*writer, {"b", "a"});
  EXPECT_TRUE(first.commit().is(Errc::source_closed));
  EXPECT_TRUE(first.read(0s).is(Errc::source_closed));
  EXPECT_EQ(committed(first), before);
  EXPECT_EQ(read_all_of(open(*writer)), (Seen{{"a", {"row"}}}));
}

TEST_P(Consume, AnOpeningThatIsRefusedShutsNobodyOut) {
  a.append(bytes("row")).value();
  writer->table.domain("plain", kPage)->lock()->write(0, bytes("bytes")).value();
  const Consumer first = open(reader);
  const Table& table = writer->table;
  EXPECT_TRUE(Consumer::open(table, "it", Texts{"a", "missing"}).is(Errc::not_found));
  for (const char* bad : {"plain", "no spaces", ".consumer/it"})
    EXPECT_TRUE(Consumer::open(table, "it", Texts{bad}).is(Errc::invalid_argument)) << bad;
  EXPECT_THAT(Consumer::open(table, std::string(39, 'x'), {}).error().what(), HasSubstr("1 to 38"));
  EXPECT_TRUE(Consumer::open(table, "other", Texts{"missing"}).is(Errc::not_found));
  EXPECT_TRUE(table.find(".consumer/other").is(Errc::not_found));
  read_all_of(first);
  EXPECT_TRUE(first.commit());
}

TEST_P(Consume, LeavesAStrangersRowsInItsDomainAlone) {
  const Column foreign = writer->column(".consumer/it");
  foreign.append(bytes("mine")).value();
  EXPECT_THAT(Consumer::open(reader.table, "it", Texts{"a"}).error().what(), HasSubstr("not a consumer's"));
  EXPECT_THAT(rows_locked(foreign), ElementsAre("mine"));
}

TEST_P(Consume, StartsANewColumnAtItsHeadAndKeepsTheCursorOfOneThatIsLeftOut) {
  append_all(std::array{a, b}, bytes("old")).value();
  truncate_all(b);
  b.append(bytes("kept")).value();
  const Consumer first = open(reader, {"a", "a"});
  EXPECT_EQ(read_all_of(first), (Seen{{"a", {"old"}}}));
  first.commit().value();
  a.append(bytes("new")).value();
  EXPECT_EQ(read_all_of(open(reader, {"b"})), (Seen{{"b", {"kept"}}}));
  EXPECT_EQ(read_all_of(open(reader)), (Seen{{"a", {"new"}}, {"b", {"kept"}}}));
}

TEST_P(Consume, CommitsAPartAndSeeks) {
  a.append(bytes("one")).value();
  const Position second = a.append(bytes("two")).position;
  const Consumer first = open(reader);
  EXPECT_TRUE(first.commit(std::array{Cursor{"a", second}}).is(Errc::invalid_argument)) << "it is unread";
  read_all_of(first);
  EXPECT_TRUE(first.commit(std::array{Cursor{"stranger"}}).is(Errc::invalid_argument));
  first.commit(std::array{Cursor{"a", second}}).value();

  const Consumer next = open(reader);
  EXPECT_EQ(read_all_of(next), (Seen{{"a", {"two"}}}));
  next.commit().value();
  next.seek(std::array{Cursor{"a", 0}}).value();
  next.commit().value();
  EXPECT_EQ(read_all_of(open(reader)), (Seen{{"a", {"one", "two"}}}));
}

TEST_P(Consume, IsBoundByTheProcesssGuards) {
  a.append(bytes("row")).value();
  const Consumer consumer = open(reader);
  read_all_of(consumer);
  const Guard lead = reader.table.domain("leader", kPage)->lock().value();
  reader.process.revoke();
  world.run_for(200ms);
  for (int tries = 0; tries < 2; ++tries) EXPECT_TRUE(consumer.commit().is(Errc::revoked));
  EXPECT_EQ(read_all_of(open(*writer)), (Seen{{"a", {"row"}}}));
}

INSTANTIATE_TEST_SUITE_P(, Consume, testing::Bool(),
                         [](const auto& info) { return info.param ? "mirrors" : "memory"; });

TEST(ConsumerCosts, ACommitWritesTheCursorsThatMovedAndItsColumnStaysSmall) {
  constexpr std::size_t kColumns = 2000, kCommits = 900;
  ConsumerScene scene(false, 1, kColumns + 10);
  Texts names;
  while (names.size() < kColumns)
    names.push_back(detail::text("a-column-with-quite-a-long-name-", names.size()));
  scene.writer->table.domains(names, kPage).value();
  const Consumer consumer = scene.open(*scene.writer, names);
  const Column log = scene.log();
  const std::size_t full = log.read()->bytes.size();
  std::uint64_t written = 0, size = 0;
  Cursors wanted = committed(consumer);
  for (std::size_t commit = 1; commit <= 4 * kCommits; ++commit) {
    const Cursor moved{names[commit % kColumns], wanted[names[commit % kColumns]] += commit};
    consumer.seek({&moved, 1}).value();
    const Position before = log.bounds()->tail;
    consumer.commit().value();
    written += (log.bounds()->tail - before) * detail::kLineBytes;
    if (commit == 3 * kCommits) size = log.domain().size();
  }
  EXPECT_GT(log.bounds()->head, 0U);
  EXPECT_LE(written / (4 * kCommits), 2 * Column::footprint(16));
  EXPECT_EQ(log.domain().size(), size);
  EXPECT_LE(size, 8 * full);
  EXPECT_EQ(committed(scene.open(scene.join(), names)), wanted);
}

// Each commit moves both cursors to the same number. Some rows of moves are large, so that a few of them lead
// to a full row and a truncation.
class Committer {
 public:
  explicit Committer(const Peer& peer) : consumer(ConsumerScene::open(peer)) {}

  Result<> commit_next() {
    tried = done + 1;
    std::vector<Cursor> cursors{{"a", tried}, {"b", tried}};
    if (Result<> sought = consumer.seek(cursors); !sought) return sought;
    cursors.resize(3000, cursors.front());
    Result<> stored = consumer.commit(cursors);
    if (stored) done = tried;
    return stored;
  }

  const Consumer consumer;
  std::uint64_t tried = 0, done = 0;
};

TEST(ConsumerFaults, ACommitIsWholeWhereverItsProcessIsKilled) {
  bool struck = true;
  for (std::uint64_t step = 1; struck && !HasFailure(); step += kSanitized ? 37 : 3) {
    SCOPED_TRACE(step);
    ConsumerScene scene(false, step);
    scene.writer->columns({"a", "b"});
    Peer& victim = scene.join();
    Committer committer(victim);
    std::uint64_t at_least = 0, at_most = 0;
    const auto kill = [&] { at_least = committer.done, at_most = committer.tried, victim.process.kill(); };
    victim.process.at_step(step, kill, "task");
    const auto work = victim.process.async([&] {
      while (committer.done < 4) committer.commit_next().value();
    });
    while (!work.done()) scene.world.run_for(100us);
    if (struck = !victim.process.alive(); !struck) {
      EXPECT_GT(scene.log().bounds()->head, 0U) << "no truncation was tried";
      break;
    }
    const Cursors found = committed(scene.open(*scene.writer));
    EXPECT_EQ(found.at("a"), found.at("b"));
    EXPECT_GE(found.at("a"), at_least);
    EXPECT_LE(found.at("a"), at_most);
  }
}

// It is paused for longer than its lease, and goes on committing afterwards.
TEST(ConsumerFaults, NoCommitLandsAfterTheNextOpeningWhereverItsProcessIsPaused) {
  for (std::uint64_t step = 1; step < 300 && !HasFailure(); step += kSanitized ? 37 : 3) {
    SCOPED_TRACE(step);
    ConsumerScene scene(false, step);
    scene.writer->columns({"a", "b"});
    Peer& victim = scene.join();
    Committer committer(victim);
    victim.process.at_step(
        step, [&] { victim.process.pause(); }, "task");
    auto work = victim.process.async([&] {
      while (!committer.commit_next().is(Errc::source_closed) && committer.done < 50)
        victim.process.sleep_for(1us);
    });
    while (!victim.process.paused()) scene.world.run_for(100us);
    const Cursors found = committed(scene.open(*scene.writer));
    victim.process.resume();
    work.get();
    EXPECT_GE(found.at("a"), committer.done);
    EXPECT_EQ(committed(scene.open(*scene.writer)), found);
  }
}

// The earlier opening commits between the later one's first look and its lock.
TEST(ConsumerFaults, AnOpeningReadsOnFromTheVeryLastCommit) {
  for (std::uint64_t step = 1, steps = 2; step < steps && !HasFailure(); step += kSanitized ? 11 : 2) {
    SCOPED_TRACE(step);
    ConsumerScene scene(false, step);
    scene.writer->columns({"a", "b"}).front().append(bytes("row")).value();
    const Consumer first = scene.open(*scene.writer);
    read_all_of(first);
    Peer& heir = scene.join();
    bool is_due = false;
    heir.process.at_step(
        step, [&] { is_due = true, heir.process.sleep_for(2ms); }, "task");
    auto opening = heir.process.async([&] { return scene.open(heir); });
    while (!is_due && !opening.done()) scene.world.run_for(100us);
    const bool has_landed = bool(first.commit());
    EXPECT_EQ(read_all_of(opening.get()).empty(), has_landed);
    if (is_due) steps = step + 20;
  }
}

TEST(ConsumerFaults, NoRowIsSkippedAndNoCommitUndoneWhileServersFail) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 1 : 4); ++seed) {
    SCOPED_TRACE(seed);
    ConsumerScene scene(true, seed);
    const std::vector<Column> columns{scene.writer->column("a", 16 * kPage),
                                      scene.writer->column("b", 16 * kPage)};
    std::atomic<bool> is_over = false;
    auto writing = scene.writer->process.async([&] {
      for (int row = 0; !is_over.load(); ++row, scene.writer->process.sleep_for(20ms))
        std::ignore = columns[row % 2].append(bytes(std::to_string(row)));
    });
    Peer& reader = scene.join();
    std::map<std::string, std::map<Position, std::string>> given;
    Cursors safe;
    auto reading = reader.process.async([&] {
      for (std::minstd_rand random(seed); !is_over.load(); reader.process.sleep_for(1ms)) {
        const Result<Consumer> consumer = Consumer::open(reader.table, "it", Texts{"a", "b"});
        for (int round = 0; consumer && round < 8; ++round) {
          for (const Update& news : consumer->read(50ms).value()) {
            ASSERT_FALSE(news.error) << news.error->what();
            EXPECT_GE(news.rows.rows.front().position, safe[news.name]);
            for (std::size_t row = 0; row < news.rows.rows.size(); ++row)
              given[news.name][news.rows.rows[row].position] = as_text(news.rows[row]);
          }
          if (random() % 3 == 0) continue;
          const Result<> stored = consumer->commit(random() % 2 == 0 ? 100us : 10s);
          EXPECT_TRUE(stored || stored.error().transient()) << stored.error().what();
          if (stored) safe = committed(*consumer);
        }
      }
    });
    sim::Servers& servers = scene.world.servers();
    for (std::uint32_t fault = 0; fault < 4; ++fault) {
      scene.world.run_for(300ms);
      fault < 2 ? servers.leader(fault).kill() : void(servers.strike_at_random(400ms));
      scene.world.run_for(500ms);
      servers.start_all();
    }
    is_over = true;
    writing.get(), reading.get();
    EXPECT_GT(safe["a"], 0U);
    const Seen rest = read_all_of(scene.open(scene.join()));
    for (const Column& column : columns) {
      const std::string& name = column.domain().name();
      std::set<std::string> all;
      for (const auto& [position, row] : given[name]) all.insert(row);
      if (rest.contains(name)) all.insert(rest.at(name).begin(), rest.at(name).end());
      EXPECT_THAT(rows_unlocked(column), testing::UnorderedElementsAreArray(all));
    }
  }
}

}  // namespace
}  // namespace fablock::test
