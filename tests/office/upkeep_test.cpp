// Backups, restores, truncations, growths and deletions of the columns that a steward holds.
#include "capacity/backup.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/offices.hpp"
#include "column/scan.hpp"
#include "inspect/watch.hpp"
#include "lock/office/journal.hpp"
#include "restore/notes.hpp"
#include "tests/steward/steward_scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::ElementsAre;
using testing::IsEmpty;

class ForgottenNotes final : public RestoreNotes {
 public:
  Recalled recall(std::uint64_t /*table_id*/) override { return {{}, true}; }
  void keep(std::uint64_t /*table_id*/, const Floors& /*floors*/) override {}
};

// One sender deals the numbers from 0 to three columns in turn, each only once the last is confirmed. So the
// numbers of any one moment have no gap.
class Counting : public StewardScene {
 public:
  static constexpr std::array kNames{"a", "b", "c"};

  explicit Counting(const sim::WorldOptions& options) : StewardScene(options) {
    for (const char* name : kNames) entries.push_back(column(name, 4 << 20));
    sender.on_verdict = [this](const TestRun& run) {
      if (!run.done()) return;
      EXPECT_EQ(run.verdict().kind, RunVerdict::committed);
      longest_wait = std::max(longest_wait, world.now() - sent_at_);
      ++confirmed;
      if (counting) send();
    };
    send();
    world.run_until([&] { return confirmed > 10; });
    longest_wait = {};
  }
  ~Counting() { world.shut_down(); }

  BackedUp back_up(Time deadline = kNever) {
    detail::Peer& peer = Access::peer(owner.table);
    return write_backup(path_, peer.pool(), world.layout(),
                        [&](Pool& target) { return back_up_table(peer, target, deadline); });
  }
  Table restore() const {
    ForgottenNotes notes;
    restore_file(path_, {}, [&](Pool& copy) {
      EXPECT_THAT(restore_table(system_platform(), copy, notes, {}).losses, IsEmpty());
    });
    return Table::open(path_, {.lease = 1h}).value();
  }
  static std::size_t count_without_a_gap(const Table& copy) {
    std::vector<std::size_t> numbers;
    for (const char* name : kNames) {
      for (const std::string& row : rows_locked(Column(copy.find(name).value())))
        numbers.push_back(std::stoul(row));
    }
    std::ranges::sort(numbers);
    EXPECT_EQ(std::ranges::adjacent_find(numbers), numbers.end());
    EXPECT_EQ(numbers.back(), numbers.size() - 1);
    return numbers.size();
  }
  // Gives the stewards time for many rows between two reads of the backup's.
  void slow_down_the_backup() {
    world.on_step([this](sim::Process& process, const sim::Step& step) {
      if (&process == &owner.process && step.address == world.layout().domain(entries[1].index).record())
        world.run_for(1ms);
    });
  }

  TestSteward& steward = start_steward();
  PlainSender& sender = add_sender();
  std::vector<DomainEntry> entries;
  std::size_t confirmed = 0;
  bool counting = true;
  Duration longest_wait{};

 private:
  void send() {
    sent_at_ = world.now();
    sender.send(entries[confirmed % entries.size()], {text(confirmed)});
  }

  const TemporaryFolder folder_;
  const std::string path_ = folder_.file("backup");
  Time sent_at_;
};

struct Upkeep : OnEachBackEnd {};

TEST_P(Upkeep, ABackupIsOfOneMomentAndTakesNoColumnFromTheSteward) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 1 : 5); ++seed) {
    Counting scene(options(seed));
    std::ignore = scene.owner.column("locked").append(bytes("row"));
    const Epoch epoch = scene.record(scene.entries[0]).epoch;
    const std::size_t before = scene.confirmed;
    scene.slow_down_the_backup();
    EXPECT_THAT(scene.back_up().held, IsEmpty());
    scene.world.run_for(20ms);
    EXPECT_EQ(scene.record(scene.entries[0]).epoch, epoch);
    EXPECT_LT(scene.longest_wait, 25ms);
    const Table copy = scene.restore();
    EXPECT_GE(Counting::count_without_a_gap(copy), before);
    EXPECT_LT(Counting::count_without_a_gap(copy), scene.confirmed);
    EXPECT_THAT(rows_locked(Column(copy.find("locked").value())), ElementsAre("row"));
  }
}

TEST_P(Upkeep, ATruncationAGrowthAndADeletionStallNoOtherColumn) {
  Counting scene(options());
  PlainSender& other = scene.add_sender();
  for (const char* name : {"truncated", "grown", "deleted"})
    EXPECT_EQ(scene.verdict_of(other.send(scene.column(name), {"row"})).kind, RunVerdict::committed);
  truncate_all(scene.owner.column("truncated"));
  scene.owner.table.find("grown")->grow(64 * kPage).value();
  scene.owner.table.remove("deleted").value();
  for (const char* name : {"truncated", "grown", "deleted"})
    EXPECT_EQ(scene.verdict_of(other.send(scene.column(name), {"next"})).kind, RunVerdict::committed);
  EXPECT_THAT(scene.rows("truncated"), ElementsAre("next"));
  EXPECT_THAT(scene.rows("grown"), ElementsAre("row", "next"));
  EXPECT_THAT(scene.rows("deleted"), ElementsAre("next"));
  EXPECT_LT(scene.longest_wait, 10ms);
}

INSTANTIATE_TEST_SUITE_P(On, Upkeep, testing::Bool(), OnEachBackEnd::name);

TEST(BackupOfOffices, ThatDiesWhileTheStewardsRestHoldsThemUpOnlyBriefly) {
  Counting scene({});
  scene.slow_down_the_backup();
  auto backup = scene.owner.process.async([&] { return attempt([&] { scene.back_up(); }); });
  for (std::size_t last = 0; std::exchange(last, scene.confirmed) != scene.confirmed;) {
    scene.world.run_for(500us);
    ASSERT_FALSE(backup.done());
  }
  scene.owner.process.kill();
  scene.world.run_for(300ms);
  EXPECT_GT(scene.longest_wait, 50ms);
  EXPECT_LT(scene.longest_wait, 125ms);
}

TEST(BackupOfOffices, FailsRatherThanCopyTwoMomentsIfTheStewardDoesNotRest) {
  Counting scene({});
  scene.slow_down_the_backup();
  scene.world.on_step(
      [&](sim::Process&, const sim::Step&) { post_line(scene.world.memory(), scene.map.rest(), {}); });
  const Result<BackedUp> made = attempt([&] { return scene.back_up(scene.world.now() + 50ms); });
  ASSERT_TRUE(made.is(Errc::timeout));
  EXPECT_THAT(made.error().what(), testing::HasSubstr("a steward does not rest"));
}

// With no steward, nobody heeds the request to keep the columns.
TEST(BackupOfOffices, NoticesARowThatIsMovedAtAnyStep) {
  at_every_step([](std::uint64_t step) {
    Counting scene({});
    const Peer mover{scene.sender.process, scene.sender.table};
    scene.counting = false;
    scene.verdict_of(scene.add_sender().send(scene.column("from"), {"early"}));
    scene.verdict_of(scene.senders.back().send(scene.column("to"), {"early"}));
    const DomainEntry from = scene.column("from");
    bool struck = false;
    const auto move = [&] {
      struck = true;
      std::ignore = mover.process
                        .async([&] {
                          Result<Guard> to = mover.column("to").domain().lock(50ms),
                                        source = mover.column("from").domain().lock(50ms);
                          append(*to, bytes("coin")).value();
                          return truncate(*source);
                        })
                        .get();
    };
    scene.owner.process.at_mark("backup.moment", [&] {
      scene.verdict_of(scene.senders.back().send(from, {"coin"}));
      scene.crash(scene.steward);
      scene.owner.process.at_step(step * (kSanitized ? 79 : 7), move, "main");
    });
    scene.back_up();
    const bool in_time = struck;
    const Table copy = scene.restore();
    const auto coins_in = [&](const char* name) {
      return std::ranges::count(rows_locked(Column(copy.find(name).value())), "coin");
    };
    EXPECT_EQ(coins_in("from") + coins_in("to"), 1);
    return in_time;
  });
}

// A steward is killed in the first pass of its term, whose epoch no record has yet.
class CutPass : public StewardScene {
 public:
  CutPass() : StewardScene({}, {.peers = 4, .domains = 4, .size = 1 << 20, .dead_after = 2s}) {
    for (const Extent& free :
         pages_outside(world.layout(), 0, {office_extent(world.memory(), world.layout(), 0)}))
      overwrite(free.address, free.size);
  }

  bool cut_at(std::uint64_t step, sim::Fate fate) {
    const std::array entries{column("a", kPage), column("b", kPage)};
    PlainSender& sender = add_sender();
    start_steward();
    for (const DomainEntry& entry : entries) sender.send(entry, {"first"});
    expect_all_committed();
    crash(stewards.back());
    TestSteward& next = start_steward();
    next.process.before_write(entries[0].extent.address + kLineBytes, [&] {
      next.process.at_step(
          step, [&] { crash(next, fate); }, "task");
    });
    for (const DomainEntry& entry : entries) sender.send(entry, {"second"});
    EXPECT_TRUE(world.run_until([&] { return !next.process.alive(); }));
    world.run_for(1ms);
    sender.process.kill();
    owner.process.kill();
    return !sender.done();
  }

  static Restored restore(sim::Process& restorer) {
    ForgottenNotes notes;
    return restore_table(restorer.platform(), *restorer.pool(), notes, {.ordered_writes = true});
  }

  void expect_restored(bool confirmed) {
    EXPECT_THAT(restore(world.start_process()).losses, IsEmpty());
    EXPECT_FALSE(load_term(world.memory(), map).open);
    const Line journal = read_line(world.memory(), map.journal());
    EXPECT_EQ(PassJournal::claimed_bytes(std::as_bytes(std::span(journal))), PassJournal::bytes_for(0, 0));
    for (const DomainEntry& entry : list_domains(world.memory(), world.layout())) {
      EXPECT_FALSE(record(entry).owned);
      EXPECT_EQ(read_line(world.memory(), map.slot(entry.index)), map.clear_slot(entry.index));
      const Texts rows = read_to_the_end([&](const Range& range) {
        return attempt([&] { return read_unlocked({world.memory(), world.layout(), entry}, range); });
      });
      EXPECT_TRUE(rows == Texts({"first", "second"}) || (!confirmed && rows == Texts{"first"}));
    }
  }
};

TEST(RestoreOfOffices, LosesNoConfirmedRowAndNamesNoLossWhereverAPassWasCut) {
  for (const sim::Fate fate : kFates) {
    at_every_step([&](std::uint64_t step) {
      CutPass scene;
      const bool undecided = scene.cut_at(step * (kSanitized ? 7 : 1), fate);
      scene.expect_restored(!undecided);
      return undecided;
    });
  }
}

TEST(RestoreOfOffices, NamesNoLossAfterARestoreThatWasCutShort) {
  at_every_step([&](std::uint64_t step) {
    CutPass scene;
    scene.cut_at(1, sim::Fate::landed);
    sim::Process& first = scene.world.start_process();
    first.at_step(step * (kSanitized ? 499 : 59), [&] { first.kill(sim::Fate::landed); });
    const auto restoring = first.async([&] { return attempt([&] { CutPass::restore(first); }); });
    scene.world.run_until([&] { return restoring.done(); });
    scene.expect_restored(/*confirmed=*/false);
    return !first.alive();
  });
}

TEST(ReportOfOffices, HasTheStewardItsColumnsAndItsRows) {
  Counting scene({});
  scene.counting = false;
  scene.world.run_for(100ms);
  const inspect::Region region(scene.world.committed_pool());
  inspect::Watch watch(region);
  const inspect::Report report = watch.report();
  const inspect::OfficeReport& office = report.offices.at(0);
  EXPECT_EQ(office.state(), "held");
  EXPECT_EQ(office.holder.value().occupant.value().process, scene.steward.process.platform().process());
  EXPECT_EQ(office.columns, 3U);
  EXPECT_EQ(office.counts.value().rows, scene.confirmed);
  for (const inspect::DomainReport& domain : report.domains) EXPECT_EQ(domain.state(), "delegated");
  EXPECT_EQ(report.totals.held + report.totals.dirty, 0U);

  scene.crash(scene.steward);
  scene.world.run_for(1ms);
  EXPECT_EQ(watch.report().offices.at(0).state(), "cut short");
  EXPECT_THAT(inspect::check_offices(region), IsEmpty());
}

TEST(CheckOfOffices, NamesADamagedFlagOrTermLine) {
  for (const bool flag : {false, true}) {
    StewardScene scene;
    scene.overwrite(flag ? scene.map.flag(2) : scene.map.term(), kLineBytes);
    EXPECT_THAT(inspect::check_offices(inspect::Region(scene.world.committed_pool())),
                ElementsAre(text(flag ? "flag 2" : "the term line", " of office 0 of stripe 0 is damaged")));
  }
}

}  // namespace
}  // namespace fablock::test
