// What every path must do, as submit/path.hpp says. Each test sets a scene in which a peer's rows take one
// path, and checks that they did. To add a path, add its scene to Rig.
#include "fablock/source.hpp"
#include "sim/net/servers.hpp"
#include "submit/submitter.hpp"
#include "tests/column/scene.hpp"
#include "tests/submit/row_by_row_path.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using testing::ElementsAreArray;

enum class Kind : std::uint8_t { visits, own_office, others_office, row_by_row };

struct Setting {
  const char* name;
  Kind kind;
  bool network;
};

void PrintTo(const Setting& setting, std::ostream* out) {
  *out << setting.name;
}  // NOLINT: GoogleTest's name.

class Rig {
 public:
  explicit Rig(const Setting& setting, bool with_sources = false)
      : setting_(setting), world(options_for(setting)) {
    while (with_sources && sources.size() < 2) sources.push_back(column->source("a").value());
    if (setting.kind == Kind::row_by_row) {
      detail::Submitter& submitter = detail::Submitter::of(detail::Access::peer(*table));
      auto path = std::make_unique<RowByRowPath>(submitter.context, submitter.queue);
      third_ = path.get();
      submitter.prefer(std::move(path));
    }
    if (setting.kind == Kind::others_office) make_holder_a_steward();
    if (setting.kind == Kind::others_office || setting.kind == Kind::own_office) use_offices(*table);
  }
  Rig(const Rig&) = delete;
  ~Rig() {
    ended_ = true;
    EXPECT_TRUE(!pump_ || world.run_until([&] { return pump_->done(); }));
  }

  std::vector<Submission> submit(const Texts& rows) const {
    std::vector<Submission> submissions;
    for (const std::string& row : rows) submissions.push_back(column->submit(bytes(row)).value());
    return submissions;
  }

  // Those of the sender, once nothing more can land.
  Texts rows() {
    world.run_for(5ms);
    Texts all = rows_locked(watched);
    std::erase(all, "other");
    return all;
  }

  bool took_its_path() const {
    const AppendCounts counts = append_counts(*table);
    if (setting_.kind == Kind::row_by_row) return (third_->committed != 0) == sources.empty();  // P5
    return setting_.kind == Kind::visits ? counts.grants != 0 && counts.offered == 0 : counts.offered != 0;
  }

 private:
  static sim::WorldOptions options_for(const Setting& setting) {
    sim::WorldOptions options;
    if (setting.network) options.servers.emplace();
    return options;
  }
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 200ms});
    return world.start_process();
  }

  static void use_offices(const Table& peer) {
    detail::Submitter::of(detail::Access::peer(peer)).offices.use_for_every_row();
  }

  void start_pump(const Table& peer) {
    pump_.emplace(holder.async([this, own = Column(peer.find("x").value())] {
      for (; !ended_ && holder.alive(); holder.sleep_for(2ms)) std::ignore = own.submit(bytes("other"));
    }));
  }

  void make_holder_a_steward() {
    const Table peer = holder.open().value();
    use_offices(peer);
    start_pump(peer);
    ASSERT_TRUE(world.run_until([&] { return append_counts(peer).served != 0; }));
  }

  const Setting setting_;
  RowByRowPath* third_ = nullptr;
  bool ended_ = false;

 public:
  sim::World world;
  sim::Process& sender = formatted(world);
  sim::Process& holder = world.start_process();
  std::optional<Table> table = sender.open({.lease = 1s}).value();
  std::optional<Column> column{table->domain("x", 32 * kPage).value()};
  Column watched{world.start_process().open()->find("x").value()};
  std::vector<Column::Source> sources;  // Two openings of one name.

 private:
  std::optional<sim::Task<void>> pump_;
};

class PathConformance : public testing::TestWithParam<Setting> {
 protected:
  // Runs the fault at moments throughout the commit of three rows, which must land once each and in order.
  static void expect_exactly_once(const std::function<void(Rig&)>& fault) {
    const Texts rows{"one", "two", "three"};
    const auto trial = [&](std::optional<Duration> fault_after) {
      Rig rig(GetParam());
      const detail::Time began = rig.world.now();
      auto sending = rig.sender.async([&] {
        for (const Submission& row : rig.submit(rows)) EXPECT_NO_THROW(row.wait()->value());
        return rig.world.now() - began;
      });
      if (fault_after) rig.world.run_for(*fault_after), fault(rig);
      const Duration took = sending.get();
      EXPECT_TRUE(fault_after || rig.took_its_path());
      EXPECT_THAT(rig.rows(), ElementsAreArray(rows));
      return took;
    };
    const Duration whole = trial(std::nullopt);
    // On memory only a few accesses lie between a commit and the news of it.
    const int moments = (GetParam().network ? 30 : 120) / (kSanitized ? 5 : 1);
    for (int moment = 0; moment < moments && !HasFailure(); ++moment) {
      SCOPED_TRACE(moment);
      trial(whole * moment / moments);
    }
  }
};

TEST_P(PathConformance, RowsLandInOrderWhereTheirReceiptsSay) {
  Rig rig(GetParam());
  Texts rows;
  for (std::size_t row = 0; row < 40; ++row) rows.push_back(pattern(10 + 7 * row, row));
  const std::vector<Submission> submissions = rig.submit(rows);
  flush(*rig.table).value();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const Receipt receipt = submissions[row].wait(0s).value();
    const Rows found = rig.watched.read({.from = receipt.position, .max_bytes = 1}).value();
    EXPECT_EQ(as_text(found[0]), rows[row]);
    EXPECT_EQ(found.rows[0].epoch, receipt.epoch);
  }
  EXPECT_TRUE(rig.took_its_path());
  EXPECT_EQ(settle(*rig.table, submissions.back().wait()->token).value(), Outcome::committed);
  EXPECT_THAT(rig.rows(), ElementsAreArray(rows));
}

TEST_P(PathConformance, JobsThatItCannotCarryKeepTheirPlaces) {
  Rig rig(GetParam());
  const std::string large = pattern(40'000);
  const std::array both{*rig.column, Column(rig.table->domain("y", kPage).value())};
  rig.submit({"first"}).front().wait()->value();
  rig.submit({"before", large, "after"});
  rig.column->submit(std::array{bytes("left"), bytes("right")}).value();
  submit_all(both, std::array{bytes("joint"), bytes("joint")}).value();
  rig.submit({"behind"});
  rig.column->append(bytes("blocking")).value();
  EXPECT_TRUE(rig.took_its_path());
  EXPECT_EQ(rig.rows(),
            (Texts{"first", "before", large, "after", "left", "right", "joint", "behind", "blocking"}));
}

TEST_P(PathConformance, ARowThatDoesNotFitIsRefusedAndNeverLands) {
  Rig rig(GetParam());
  Texts committed;
  for (std::uint64_t row = 0;; ++row) {
    const std::string text = pattern(kPage, row);
    const Receipt receipt = rig.submit({text}).front().wait().value();
    if (!receipt) {
      EXPECT_TRUE(receipt.outcome == Outcome::not_committed && receipt.is(Errc::column_full));
      break;
    }
    committed.push_back(text);
  }
  EXPECT_TRUE(flush(*rig.table).is(Errc::column_full));
  EXPECT_TRUE(rig.took_its_path());
  EXPECT_EQ(rig.rows(), committed);
}

TEST_P(PathConformance, OnlyASourcesCurrentOpeningIsCommitted) {
  Rig rig(GetParam(), /*with_sources=*/true);
  const Column::Source &shut_out = rig.sources[0], &current = rig.sources[1];
  current.submit(bytes("one"), 1)->wait()->value();
  current.submit(bytes("two"), 2)->wait()->value();
  EXPECT_TRUE(rig.took_its_path());
  const Submission late = shut_out.submit(bytes("late"), 1).value();
  rig.submit({"plain"});
  current.submit(bytes("three"), 3)->wait()->value();
  EXPECT_TRUE(late.wait()->is(Errc::source_closed));
  rig.world.run_for(20ms);
  current.submit(bytes("four"), 4)->wait()->value();

  EXPECT_EQ(rig.watched.source("a")->offset(), 4U);
  rig.world.run_for(20ms);
  rig.submit({"again"}).front().wait()->value();
  EXPECT_TRUE(current.submit(bytes("five"), 5)->wait()->is(Errc::source_closed));
  EXPECT_EQ(rig.rows(), (Texts{"one", "two", "plain", "three", "four", "again"}));
}

TEST_P(PathConformance, NoRowOfASourceLandsBehindOneThatDidNotFit) {
  Rig rig(GetParam(), /*with_sources=*/true);
  const Column::Source& source = rig.sources[1];
  std::vector<Submission> sent;
  for (std::uint64_t offset = 1; offset <= 200; ++offset) {
    const Result<Submission> row = source.submit(bytes(pattern(offset % 2 == 1 ? kPage : 1)), offset);
    if (row) sent.push_back(*row);
  }
  EXPECT_TRUE(flush(*rig.table).is(Errc::column_full));
  EXPECT_TRUE(rig.took_its_path());
  const std::size_t landed = rig.rows().size();
  EXPECT_EQ(source.offset(), landed);
  EXPECT_TRUE(sent.at(landed).wait()->is(Errc::column_full));
  for (const Submission& row : std::span(sent).subspan(landed + 1))
    EXPECT_TRUE(row.wait()->is(Errc::source_closed));
  EXPECT_EQ(rig.watched.source("a")->offset(), landed);
}

TEST_P(PathConformance, RowsOutlastTheirSendersRevocation) {
  expect_exactly_once([](Rig& rig) { rig.sender.revoke(); });
}

// A commit may then land though its sender never hears so.
TEST_P(PathConformance, RowsOutlastLostAnswers) {
  expect_exactly_once([](Rig& rig) {
    if (GetParam().network) {
      sim::Servers& servers = rig.world.servers();
      servers.wires().cut(servers.server(0).machine(), rig.sender.number(), 20ms);
    } else {
      rig.sender.pause_for(20ms);
    }
    rig.world.run_for(1ms);
    rig.sender.revoke();
    if (!GetParam().network) return;
    rig.world.run_for(1ms);
    rig.world.servers().wires().reset(rig.sender.number());
  });
}

TEST_P(PathConformance, RowsOutlastTheHoldersRevocation) {
  expect_exactly_once([](Rig& rig) {
    if (GetParam().kind == Kind::others_office) return rig.holder.revoke();
    // Where nobody serves, another peer takes the column between two of the rows, and is revoked with it.
    const Guard held = rig.holder.open()->find("x")->lock().value();
    rig.holder.revoke();
    rig.world.run_for(5ms);
  });
}

// The steward has not taken this column, so its lock is free while the first row lies in a mailbox.
TEST(AbandonedAppends, AreNotPassedByALaterCallThatTakesTheLock) {
  for (const bool network : {false, true}) {
    Rig rig({"", Kind::others_office, network});
    const Column cold(rig.table->domain("cold", kPage).value());
    rig.column->append(bytes("warm")).value();
    rig.holder.pause();
    const Receipt first = cold.append(bytes("first"), 20ms);
    ASSERT_EQ(first.outcome, Outcome::unknown);
    auto second = rig.sender.async([&] { append_all({&cold, 1}, bytes("second")).value(); });
    rig.world.run_for(10ms);
    rig.holder.resume();
    second.get();
    rig.world.run_for(100ms);
    EXPECT_THAT(rows_locked(cold), ElementsAreArray({"first", "second"})) << network;
  }
}

TEST_P(PathConformance, RowsOutlastTheHoldersDeath) {
  expect_exactly_once([](Rig& rig) { rig.holder.kill(); });
}

TEST_P(PathConformance, ARowThatIsBoundToADeadGuardNeverLands) {
  Rig rig(GetParam());
  const Guard leading = rig.table->domain("leader", kPage)->lock().value();
  rig.column->independent().submit(bytes("free"))->wait()->value();
  EXPECT_TRUE(rig.took_its_path());
  rig.sender.revoke();
  rig.world.run_for(100ms);
  const Submission bound = rig.submit({"bound"}).front();
  rig.column->independent().submit(bytes("still free"))->wait()->value();
  EXPECT_TRUE(bound.wait()->is(Errc::revoked));
  EXPECT_EQ(rig.rows(), (Texts{"free", "still free"}));
}

TEST_P(PathConformance, ACloseWaitsForTheLastRows) {
  Rig rig(GetParam());
  rig.submit({"first"}).front().wait()->value();
  EXPECT_TRUE(rig.took_its_path());
  const std::vector<Submission> last = rig.submit({"one", "two"});
  rig.column.reset();
  rig.table.reset();
  for (const Submission& row : last) EXPECT_TRUE(row.wait(0s).value());
  EXPECT_EQ(rig.rows(), (Texts{"first", "one", "two"}));
  EXPECT_FALSE(rig.watched.domain().lock()->dirty());
}

INSTANTIATE_TEST_SUITE_P(Of, PathConformance,
                         testing::Values(Setting{"VisitsOnMemory", Kind::visits, false},
                                         Setting{"VisitsThroughAServer", Kind::visits, true},
                                         Setting{"OwnOfficeOnMemory", Kind::own_office, false},
                                         Setting{"OwnOfficeThroughAServer", Kind::own_office, true},
                                         Setting{"OthersOfficeOnMemory", Kind::others_office, false},
                                         Setting{"OthersOfficeThroughAServer", Kind::others_office, true},
                                         Setting{"RowByRowOnMemory", Kind::row_by_row, false},
                                         Setting{"RowByRowThroughAServer", Kind::row_by_row, true}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace fablock::test
