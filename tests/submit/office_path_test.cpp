// When senders use an office, and how they keep it served with no set-up, in the simulator.
#include "sim/check/samples.hpp"
#include "sim/net/servers.hpp"
#include "steward/standby.hpp"
#include "submit/submitter.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::DomainIndex;
using detail::Duration;
using detail::Time;

class SendersOffice : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 1ms;
  static constexpr std::size_t kColumns = 12;

  struct Sender {
    sim::Process& process;
    std::optional<Table> table;
    std::vector<Column> columns{};
    Texts sent{};  // To each column.
  };

  explicit SendersOffice(bool has_steward = false)
      : world({.servers = {{.round_trip = kRoundTrip, .sync_time = 20us, .has_steward = has_steward}}}) {
    world.format({.peers = 20, .domains = 16, .size = 64 << 20, .dead_after = 1s});
    world.on_mark([this](sim::Process& process, std::string_view branch, std::uint64_t) {
      ++marks[std::string(branch)];
      if (branch == "volunteer.serves") steward = &process;
    });
  }

  void join(std::size_t count) {
    while (senders.size() < count) {
      sim::Process& process = world.start_process();
      senders.push_back({process, process.open().value()});
      for (std::size_t column = 0; column < kColumns; ++column)
        senders.back().columns.emplace_back(
            senders.back().table->domain(std::to_string(column), 1 << 20).value());
    }
  }

  static void submit_to_all_columns(Sender& sender) {
    sender.sent.push_back(detail::text(sender.process.number(), ":", sender.sent.size()));
    for (const Column& column : sender.columns) column.submit(bytes(sender.sent.back())).value();
  }

  // Each sender that is running submits a row to each column. Gives the time until all are in.
  Duration round() {
    const Time began = world.now();
    const auto runs = [](const Sender& sender) {
      return sender.table && sender.process.alive() && !sender.process.paused();
    };
    for (Sender& sender : senders) {
      if (runs(sender)) submit_to_all_columns(sender);
    }
    for (const Sender& sender : senders) {
      if (runs(sender)) flush(sender.table.value()).value();
    }
    return world.now() - began;
  }

  void warm_up(std::size_t count) {
    join(count);
    for (int turn = 0; turn < 8; ++turn) round();
    ASSERT_NE(steward, nullptr);
  }

  void expect_each_row_once_and_in_order() {
    const Table reader = world.start_process().open().value();
    for (std::size_t column = 0; column < kColumns; ++column) {
      std::map<std::uint32_t, Texts> found;
      for (const std::string& row : rows_unlocked(Column(reader.find(std::to_string(column)).value())))
        found[std::stoul(row)].push_back(row);
      for (const Sender& sender : senders)
        EXPECT_TRUE(found[sender.process.number()] == sender.sent) << column;
    }
  }

  bool is_delegated(const Column& column) {
    const DomainIndex index = detail::Access::open(column.domain())->entry().index;
    return detail::read_record(world.memory(), world.layout(), index).delegated();
  }

  std::map<std::string, int> marks;
  sim::Process* steward = nullptr;
  sim::World world;
  std::deque<Sender> senders;
};

class SendersAndAStandby : public SendersOffice {
 protected:
  SendersAndAStandby() : SendersOffice(/*has_steward=*/true) { join(4); }
};

TEST_F(SendersAndAStandby, NoSenderTakesTheOfficeFirst) {
  sim::Process& process = world.start_process();
  const std::stop_source stop;
  sim::Task<void> standby = process.async([&] {
    const std::shared_ptr<detail::Pool> pool = process.pool();
    detail::OfficeSpaces spaces(world.layout());
    detail::Standby{process.platform(), *pool, offices_on(spaces, *pool->observe(), pool->costs(), 0).at(0),
                    detail::Rank::beside_leader, [&](const auto& serve) { serve(*pool); }}
        .run(stop.get_token());
  });
  EXPECT_LT(round(), 150 * kRoundTrip);
  for (int turn = 0; turn < 8; ++turn) round();
  EXPECT_TRUE(is_delegated(senders[0].columns.back()));
  EXPECT_EQ(steward, nullptr);
  stop.request_stop();
  standby.get();
}

TEST_F(SendersAndAStandby, ASenderServesIfItNeverComes) {
  EXPECT_LT(round(), 700 * kRoundTrip);
  EXPECT_NE(steward, nullptr);
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, ALoneWriterOnlyVisits) {
  join(1);
  for (int row = 0; row < 50; ++row) senders[0].columns[row % kColumns].append(bytes("row")).value();
  EXPECT_EQ(steward, nullptr);
  EXPECT_EQ(append_counts(*senders[0].table).grants, 50);
}

TEST_F(SendersOffice, BusyPeersTakeNoLocks) {
  warm_up(4);
  const int grants = marks["submit.granted"];
  for (int turn = 0; turn < 10; ++turn) EXPECT_LT(round(), 12 * kRoundTrip);
  EXPECT_EQ(marks["submit.granted"], grants);
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, PeersThatMeetAtOneColumnLeaveItToTheOffice) {
  join(3);
  std::vector<sim::Task<void>> appending;
  for (const Sender& sender : senders) {
    appending.push_back(sender.process.async([&] {
      for (int row = 0; row < 60; ++row) sender.columns[0].append(bytes("row")).value();
    }));
  }
  for (auto& each : appending) each.get();
  EXPECT_TRUE(is_delegated(senders[0].columns[0]));
}

TEST_F(SendersOffice, ACrowdThatStartsAtOnceSoonHasASteward) {
  join(16);
  EXPECT_LT(round(), 200 * kRoundTrip);
  EXPECT_EQ(marks["volunteer.serves"], 1);
}

TEST_F(SendersOffice, ASenderTakesOverFromADeadSteward) {
  warm_up(8);
  steward->kill();
  EXPECT_LT(round(), 250ms);
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, APausedStewardLosesOnlyItsOffice) {
  warm_up(3);
  sim::Process& paused = *steward;
  paused.pause();
  EXPECT_LT(round(), 250ms);
  paused.resume();
  round();
  for (const Sender& sender : senders) EXPECT_TRUE(sender.columns[0].domain().lock());
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, NobodyWaitsOutTheLeaseOfAStewardThatHasClosed) {
  warm_up(3);
  Sender& leaving =
      *std::ranges::find(senders, steward, [](const Sender& sender) { return &sender.process; });
  leaving.columns.clear();
  leaving.table.reset();
  EXPECT_LT(round(), 80 * kRoundTrip);
  EXPECT_EQ(marks["office.revoking"], 0);
  expect_each_row_once_and_in_order();
}

// A column then has rows on their way, and others that the link has yet to look at.
TEST_F(SendersOffice, AStreamKeepsItsOrderThroughItsSendersRevocations) {
  warm_up(2);
  Sender& sender = senders[steward == &senders[0].process ? 1 : 0];
  for (int moment = 0; moment < 24; ++moment) {
    for (int turn = 0; turn < 40; ++turn) round();
    const Identity life = sender.table->identity();
    world.at(world.now() + 6 * kRoundTrip, [this, life] { world.revoke(life.seat, life.life); });
    world.run_for(moment * kRoundTrip * 2 / 3);
    world.servers().wires().cut(world.servers().server(0).machine(), sender.process.number(), 20ms);
    submit_to_all_columns(sender);
    sender.sent.push_back(sender.sent.back() + " joint");
    submit_all(sender.columns, std::vector(kColumns, bytes(sender.sent.back()))).value();
    for (int turn = 0; turn < 150; ++turn, world.run_for(kRoundTrip / 5)) {
      submit_to_all_columns(sender);
    }
    flush(*sender.table, 10s).value();
  }
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, TheStewardPacksADatasetForAll) {
  warm_up(6);
  std::vector<Dataset> datasets;
  for (const Sender& sender : senders)
    datasets.push_back(Dataset::open(*sender.table, "events", sim::sample_schema(), 2 << 20).value());
  sim::SampleId next = 0;
  marks.clear();
  while (marks["steward.packed"] < 4) {
    ASSERT_LT(next, 20'000);
    for (const Dataset& dataset : datasets) sim::submit_samples(dataset, next++, 1).value();
    const Time began = world.now();
    senders[0].columns[0].append(bytes("row")).value();
    EXPECT_LT(world.now() - began, 12 * kRoundTrip);
  }
  round();
  EXPECT_EQ(marks["submit.granted"], 0);
  EXPECT_EQ(datasets[0].snapshot()->count().value(), next);
}

TEST_F(SendersOffice, AFullDiskLeavesNoRowInDoubt) {
  warm_up(2);
  Sender& sender = senders[0];
  sim::Server& server = world.servers().server(0);
  const Identity life = sender.table->identity();
  world.servers().wires().cut(server.machine(), sender.process.number(), 50ms);
  const Submission row = sender.columns[0].submit(bytes("row")).value();
  world.revoke(life.seat, life.life);
  ASSERT_TRUE(world.run_until([&] { return world.revoked_through(life.seat) >= life.life; }));
  server.disk().fail_after(0, Errc::no_space);
  world.run_for(1s);
  server.start();
  EXPECT_NE(row.wait(10s)->outcome, Outcome::unknown);
}

TEST_F(SendersOffice, AnAppendWithNoTimeCommitsOnceTheStewardHasLetGo) {
  warm_up(2);
  join(3);
  for (const Column& column : senders[2].columns) {
    ASSERT_TRUE(is_delegated(column));
    EXPECT_TRUE(column.append(bytes("row"), 0s));
  }
}

TEST_F(SendersOffice, AnIdleRegionIsLeftAsItWas) {
  warm_up(2);
  ASSERT_TRUE(is_delegated(senders[0].columns[0]));
  world.run_for(1500ms);
  for (const Column& column : senders[0].columns) EXPECT_FALSE(is_delegated(column));
  for (const Sender& sender : senders)
    EXPECT_TRUE(detail::Submitter::of(detail::Access::peer(*sender.table)).context.tasks.idle());
}

TEST_F(SendersOffice, APeerThatOnlyServesItselfGoesBackToVisits) {
  warm_up(1);
  for (int row = 0; row < 50; ++row) {
    senders[0].columns[0].append(bytes("row")).value();
    world.run_for(50ms);
  }
  EXPECT_FALSE(is_delegated(senders[0].columns[0]));
}

TEST_F(SendersOffice, AHeldColumnDelaysOnlyItsOwnRowsAndKeepsTheirOrder) {
  warm_up(3);
  for (const Duration hold : {20ms, 300ms}) {
    Guard guard = world.start_process().open()->find("0")->lock().value();
    for (int turn = 0; turn < 10; ++turn) {
      for (Sender& sender : senders) submit_to_all_columns(sender);
      world.run_for(hold / 10);
    }
    world.run_for(15 * kRoundTrip);
    for (const Sender& sender : senders)
      EXPECT_EQ(append_counts(*sender.table).rows, sender.sent.size() * kColumns - 10);
    guard.unlock().value();
    round();
  }
  expect_each_row_once_and_in_order();
}

TEST_F(SendersOffice, AnAppendThatTimesOutBehindAHolderIsNotInDoubt) {
  warm_up(2);
  const Guard guard = world.start_process().open()->find("0")->lock().value();
  for (int wait = 20; wait < 120; wait += 7) {
    senders[0].columns[1].append(bytes("row")).value();
    const Receipt receipt = senders[0].columns[0].append(bytes("row"), wait * 1ms);
    EXPECT_TRUE(receipt.is(Errc::timeout));
    EXPECT_EQ(receipt.outcome, Outcome::not_committed) << wait;
  }
}

}  // namespace
}  // namespace fablock::test
