// On memory stewards come when visits fall behind, and leave with the load. In the simulator.
#include "fablock/dataset.hpp"
#include "submit/submitter.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/known.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

class StewardsOnMemory : public testing::Test {
 protected:
  static constexpr std::size_t kColumns = 1000;
  // Between one sender's rows. A visit takes about 6 µs.
  static constexpr Duration kHeavy = 3us, kLight = 2ms;

  struct Sender {
    sim::Process& process;
    Table table;
    std::vector<Column> columns{};
    std::uint32_t sent = 0;

    std::size_t column_of(std::uint32_t row) const {
      return detail::hash(std::span(&row, 1), process.number()) % kColumns;
    }
    std::string text_of(std::uint32_t row) const { return detail::text(process.number(), ":", row); }
    void submit() {
      columns[column_of(sent)].submit(bytes(text_of(sent))).value();
      ++sent;
    }
  };

  StewardsOnMemory() {
    world.format({.peers = 8, .domains = kColumns + 1, .size = 1 << 30, .dead_after = 1s});
    world.on_mark([this](sim::Process& process, std::string_view branch, std::uint64_t) {
      if (branch == "volunteer.serves") stewards.push_back(&process);
      if (branch == "volunteer.resigns") ++resignations;
      if (branch == "dataset.pack") ++packs;
    });
    while (names.size() < kColumns) names.push_back(std::to_string(names.size()));
  }

  void join(std::size_t count) {
    while (senders.size() < count) {
      sim::Process& process = world.start_process();
      Sender& sender = senders.emplace_back(Sender{process, process.open().value()});
      const std::vector<Domain> domains = sender.table.domains(names, 64 << 10).value();
      for (const Domain& domain : domains) sender.columns.emplace_back(domain);
    }
  }

  // An open loop. It gives the number of locks that were taken.
  std::uint64_t load(
      Duration gap, Duration length, const std::function<void()>& meanwhile = [] {}) {
    const std::uint64_t before = grants();
    std::vector<sim::Task<void>> loads;
    for (Sender& sender : senders) {
      if (!sender.process.alive()) continue;
      loads.push_back(sender.process.async([&, began = world.now()] {
        for (Duration at{}; at < length; at += gap) {
          if (world.now() < began + at) sender.process.sleep_until(began + at);
          sender.submit();
        }
        flush(sender.table).value();
      }));
    }
    meanwhile();
    for (auto& each : loads) each.get();
    return grants() - before;
  }

  static void ask_for_stewards(const Sender& sender) {
    detail::Submitter::of(detail::Access::peer(sender.table)).offices.use_for_every_row();
  }

  std::uint64_t grants() const {
    std::uint64_t all = 0;
    for (const Sender& sender : senders) all += append_counts(sender.table).grants;
    return all;
  }

  void expect_each_row_once_and_in_order() {
    const Table reader = world.start_process().open().value();
    std::map<std::pair<std::size_t, std::uint32_t>, Texts> found, wanted;
    for (std::size_t column = 0; column < kColumns; ++column) {
      for (const std::string& row : rows_unlocked(Column(reader.find(names[column]).value())))
        found[{column, std::stoul(row)}].push_back(row);
    }
    for (const Sender& sender : senders) {
      for (std::uint32_t row = 0; row < sender.sent; ++row)
        wanted[{sender.column_of(row), sender.process.number()}].push_back(sender.text_of(row));
    }
    EXPECT_TRUE(found == wanted);
  }

  std::vector<sim::Process*> stewards;
  std::size_t resignations = 0, packs = 0;
  std::vector<std::string> names;
  sim::World world;
  std::deque<Sender> senders;
};

TEST_F(StewardsOnMemory, ComeWhenVisitsFallBehindAndLeaveWithTheLoad) {
  join(3);
  EXPECT_GT(load(kLight, 1600ms), 2000);
  EXPECT_TRUE(stewards.empty());

  load(kHeavy, 360ms);
  ASSERT_EQ(stewards.size(), 2);
  EXPECT_NE(stewards[0], stewards[1]);
  EXPECT_EQ(load(kHeavy, 5ms), 0);

  load(kLight, 4s);
  EXPECT_EQ(resignations, 2);
  EXPECT_GT(load(kLight, 1600ms), 2000);
  EXPECT_EQ(stewards.size(), 2);
  expect_each_row_once_and_in_order();
}

// In a crowd, whoever is granted a hot column's lock has first to get a core. Nearly all of a peer's commits
// are then prompt ones at cold columns.
TEST_F(StewardsOnMemory, ComeForAHotColumnAmongColdOnes) {
  if (kSanitized) GTEST_SKIP() << "too slow under a sanitizer";
  world.start_process().open()->domain(names[0], 1 << 20).value();
  join(7);
  const detail::DomainIndex hot = detail::find_domain(world.memory(), world.layout(), names[0])->index;
  world.on_mark([&](sim::Process& process, std::string_view branch, std::uint64_t column) {
    if (branch == "submit.granted" && column == hot) process.pause_for(40ms);
  });
  const auto longest_wait_of_hot_rows = [&](Duration length) {
    Duration longest{};
    const detail::Time end = world.now() + length;
    std::vector<sim::Task<void>> loads;
    for (Sender& sender : senders) {
      loads.push_back(sender.process.async([&] {
        while (world.now() < end) {
          const detail::Time sent = world.now();
          const Submission row = sender.columns[0].submit(bytes("hot")).value();
          for (; !row.done(); sender.process.sleep_for(500us)) sender.submit();
          row.wait()->value();
          longest = std::max(longest, world.now() - sent);
          sender.process.sleep_for(10ms);
        }
      }));
    }
    for (auto& each : loads) each.get();
    return Milliseconds(longest);
  };
  longest_wait_of_hot_rows(600ms);
  EXPECT_LT(longest_wait_of_hot_rows(400ms).count(), 100);
  // The demand for stewards lapses, and the column starves until they are asked for again.
  expect_late(longest_wait_of_hot_rows(3s), 100ms, 5s);
}

TEST_F(StewardsOnMemory, OneThatDiesIsReplaced) {
  join(3);
  load(kHeavy, 360ms);
  ASSERT_EQ(stewards.size(), 2);
  stewards[0]->kill();
  const detail::Time killed = world.now();
  EXPECT_EQ(load(kHeavy, 5ms), 0);
  EXPECT_LT(world.now() - killed, 250ms);
  expect_each_row_once_and_in_order();
}

// Only submissions do, since an append would lose its turn.
TEST_F(StewardsOnMemory, AWaiterLeavesTheQueueThatKeepsThemOut) {
  join(4);
  Guard first = senders[0].columns[0].domain().lock().value();
  auto second = senders[1].process.async([&] {
    const Guard guard = senders[1].columns[0].domain().lock().value();
    senders[1].process.sleep_for(5ms);
  });
  world.run_for(1ms);
  std::vector<sim::Task<void>> appends;
  for (const Sender& sender : {senders[2], senders[3]})
    appends.push_back(
        sender.process.async([column = sender.columns[0]] { column.submit(bytes("row"))->wait()->value(); }));
  world.run_for(150ms);  // By then they have queued.
  ask_for_stewards(senders[0]);
  for (std::size_t column = 1; column <= 2; ++column) senders[0].columns[column].append(bytes("row")).value();
  ASSERT_EQ(stewards.size(), 2);
  first.unlock().value();
  second.get();
  for (auto& each : appends) each.get();
  EXPECT_GE(append_counts(senders[2].table).offered + append_counts(senders[3].table).offered, 1);
}

TEST_F(StewardsOnMemory, GoOnWithADatasetThatHasBeenPacked) {
  join(1);
  ask_for_stewards(senders[0]);
  const Table& table = senders[0].table;
  const Dataset dataset = Dataset::open(table, "numbers", {{"number", "int64"}}, 4 << 20).value();
  constexpr std::int64_t kRows = 20'000;
  for (std::int64_t row = 1; row <= kRows; ++row) {
    dataset.submit(std::array<Value, 1>{row}).value();
    if (row % 100 == 0) flush(table).value();
  }
  EXPECT_GE(packs, 3);
  EXPECT_GT(append_counts(table).offered, kRows * 9 / 10);
  EXPECT_EQ(dataset.snapshot()->count().value(), kRows);
}

TEST_F(StewardsOnMemory, ALoneWriterOnlyVisits) {
  join(1);
  load(kHeavy, 400ms);
  EXPECT_TRUE(stewards.empty());
}

TEST_F(StewardsOnMemory, TheBacklogOfAPauseStartsNone) {
  join(3);
  load(100us, 1300ms, [&] {
    for (const Sender& sender : senders) {
      world.run_for(20ms);
      sender.process.pause();
      world.run_for(400ms);
      sender.process.resume();
    }
  });
  EXPECT_TRUE(stewards.empty());
}

}  // namespace
}  // namespace fablock::test
