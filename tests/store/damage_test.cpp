// Damage to any stored line gives the right answer or a named error.
#include <set>

#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;
namespace word = detail::word;

constexpr std::uint32_t kPartBytes = 2 * kPageBytes;
constexpr std::array kParts{kTable, kData + kPartBytes, kTable + (Address{3} << 30)};

void flip(MemoryDisk& disk, std::uint64_t offset, unsigned bit) {
  std::byte byte{};
  disk.read(offset + bit / 8, {&byte, 1});
  byte ^= static_cast<std::byte>(1U << bit % 8);
  disk.write_through(offset + bit / 8, {&byte, 1});
}

// All that a client can learn: the data, the revocations, and what a run that is sent again gives.
std::vector<Reply> look(Rig& rig) {
  std::vector<Reply> seen;
  seen.reserve(kParts.size() + 2);
  for (const Address part : kParts) seen.push_back(rig.read(part, kPartBytes));
  seen.push_back(
      rig.converse(identity(Role::control), {word::message(Verb::read_revocations, 0U, kSpec.seats)}));
  seen.push_back(rig.converse(identity(Role::peer), {run(1, {{Operation::pinned_read, kParts[1], 64}})}));
  return seen;
}

// Empty for a place that this test does not know, so that a new kind of record cannot be left out.
std::string kind_at(const Area& area, std::uint64_t offset) {
  const auto within = [&](std::uint64_t start, std::uint64_t size) { return offset - start < size; };
  if (within(area.page_at(0), kSpec.table_bytes)) return "table";
  if (within(area.page_at(0), kSpec.stripe_bytes)) return "data";
  if (within(area.ledger_at(), TwinRecord::kBytes)) return "ledger";
  if (within(area.hard_state_at(), TwinRecord::kBytes)) return "hard state";
  if (within(area.state_at(0), 2 * Area::kStatePlaceBytes)) return "state";
  if (within(area.log_at(), kMinLogBytes)) return "log";
  for (unsigned level = area.depth(); level > 0 && offset < area.end(); --level) {
    if (offset >= area.directory_at(level, 0, 0)) return detail::text("directory ", level);
  }
  return {};
}

std::vector<std::uint64_t> stored_lines(MemoryDisk& disk, const Area& area) {
  std::vector<std::uint64_t> lines;
  Bytes line(kLineBytes);
  for (std::uint64_t at = disk.next_data(0); at < area.file_bytes(); at = disk.next_data(at + kLineBytes)) {
    disk.read(at, line);
    if (!is_zero(line)) lines.push_back(at);
  }
  return lines;
}

enum class Ending : std::uint8_t { stopped, killed, killed_in_checkpoint };

class DamagedLine : public testing::TestWithParam<Ending> {
 protected:
  DamagedLine() {
    // With --memory the log's unused blocks are holes, which keeps the disk's copies small.
    rig.options.memory = true;
    rig.restart();
    for (const Address part : kParts) rig.write(part, filled(kPartBytes, 1));
    rig.converse(identity(Role::peer), {run(1, {{Operation::pinned_read, kParts[1], 64}})});
    rig.revoke(1, 1);
    EXPECT_TRUE(rig.stop());
    rig.restart();
    for (const Address part : kParts) rig.write(part + 10, filled(300, 2));
    rig.revoke(2, 2);
    truth = look(rig);
    // By then the ledger names the new checksums.
    if (GetParam() == Ending::killed_in_checkpoint) rig.disk.fail_after(13);
    if (GetParam() != Ending::killed) {
      EXPECT_EQ(bool(rig.stop()), GetParam() == Ending::stopped);
    }
    rig.kill();
    rig.disk.repair();
    rig.disk.sync();
  }

  // Says whether the server refused.
  bool expect_truth_or_refusal() {
    const std::uint64_t changes = rig.disk.changes();
    rig.restart();
    const std::vector<Reply> seen = look(rig);
    for (std::size_t part = 0; part < seen.size(); ++part) {
      EXPECT_THAT(seen[part], testing::AnyOf(Gives(truth[part].body), Says(Status::refused, "damaged")));
    }
    if (seen.back().ok()) return false;
    word::Attach restorer = identity(Role::control);
    restorer.restoring = 1;
    const Reply damage = rig.converse(restorer, {word::message(Verb::find_damage, std::uint64_t{0})});
    EXPECT_TRUE(damage.ok() && damage.body.size() > sizeof(std::uint64_t));
    if (!rig.reports.empty() && rig.disk.changes() == changes) ++refused_untouched;
    EXPECT_THAT(rig.restore(), IsOk());
    EXPECT_THAT(rig.reports.back(), testing::HasSubstr("restoring although"));
    rig.restart();
    for (const Address part : kParts) EXPECT_THAT(rig.read(part, kPartBytes), IsOk());
    return true;
  }

  Rig rig;
  std::vector<Reply> truth;
  unsigned refused_untouched = 0;
};

TEST_P(DamagedLine, OfAnyKindGivesTheTruthOrIsNamedAndThenARestoreWorks) {
  const MemoryDisk whole = rig.disk;
  std::mt19937_64 chance(1);
  std::set<std::string> kinds, fatal;
  for (const std::uint64_t line : stored_lines(rig.disk, rig.area())) {
    const std::string kind = kind_at(rig.area(), line);
    ASSERT_NE(kind, "") << line;
    if (!kinds.insert(kind).second && (kind == "data" || kind == "table" || kind == "log") &&
        chance() % 4 != 0)
      continue;
    for (const bool zeroed : {false, true}) {
      SCOPED_TRACE(detail::text(kind, " at ", line, zeroed ? ", zeroed" : ", flipped"));
      rig.kill();
      rig.disk = whole;
      zeroed ? rig.disk.write_through(line, Bytes(kLineBytes))
             : flip(rig.disk, line, chance() % (8 * kLineBytes));
      if (expect_truth_or_refusal()) fatal.insert(kind);
      ASSERT_FALSE(HasFailure());
    }
  }
  EXPECT_THAT(kinds, testing::SizeIs(9));
  // The server's own records mend themselves.
  EXPECT_THAT(fatal,
              testing::UnorderedElementsAre("table", "data", "directory 1", "directory 2", "directory 3"));
  if (GetParam() != Ending::stopped) {
    EXPECT_GT(refused_untouched, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Endings, DamagedLine,
                         testing::Values(Ending::stopped, Ending::killed, Ending::killed_in_checkpoint));

// Row n is in the log's block n + 1, after the entry that opens the term.
class LoggedRows : public testing::Test {
 protected:
  static constexpr unsigned kRows = 20;

  LoggedRows() {
    rig.marked = true;
    rig.restart();
    for (unsigned row = 0; row < kRows; ++row) rig.write(kData + row * 64, filled(64, row + 1));
    rig.lose_power();
  }

  std::uint64_t block_of(unsigned row) const { return rig.area().log_at() + (row + 1) * kBlockBytes; }

  unsigned rows_left() {
    unsigned left = 0;
    for (unsigned row = 0; row < kRows; ++row)
      left += rig.read(kData + row * 64, 64).body == filled(64, row + 1) ? 1 : 0;
    return left;
  }

  void expect_refusal_that_changes_nothing(const std::string& cause) {
    const std::uint64_t changes = rig.disk.changes();
    rig.restart();
    EXPECT_THAT(rig.read(kData, 8), Says(Status::refused, cause));
    EXPECT_TRUE(rig.stop());
    EXPECT_EQ(rig.disk.changes(), changes);
    rig.restart();
  }

  Rig rig;
};

TEST_F(LoggedRows, SurviveAFlippedBitInEveryRecord) {
  for (unsigned row = 0; row < kRows; ++row) flip(rig.disk, block_of(row), 50 * row);
  rig.restart();
  EXPECT_EQ(rows_left(), kRows);
}

TEST_F(LoggedRows, AreRefusedWithABlockGoneFromTheMiddleAndARestoreKeepsTheRest) {
  rig.disk.discard(block_of(10), kBlockBytes);
  expect_refusal_that_changes_nothing("its log has lost entry 13, and has 9 later ones");
  ASSERT_THAT(rig.restore(), IsOk());
  EXPECT_EQ(rows_left(), kRows - 1);
}

TEST_F(LoggedRows, AreRefusedByTheMarkWithTheLastBlockGone) {
  rig.disk.discard(block_of(kRows - 1), kBlockBytes);
  expect_refusal_that_changes_nothing("old disk");
  ASSERT_THAT(rig.restore(), IsOk());
  rig.restart();
  EXPECT_EQ(rows_left(), kRows - 1);
}

// Another client's writes keep coming, one at each step of the loop.
TEST(OldDisk, RestartForgetsOldDisk) {
  for (unsigned steps = 0; steps < 8; ++steps) {
    for (const bool killed : {true, false}) {
      SCOPED_TRACE(steps);
      Rig rig;
      rig.marked = killed;  // With time to write its ledger, it needs no mark.
      rig.restart();
      const ConnectionId writer = rig.attach(identity(Role::peer));
      const Bytes row = filled(64, 1);
      std::uint64_t runs = 0;
      const auto step = [&] {
        rig.network().say(writer, run(++runs, {writing(kData, row)}));
        rig.loop().run_step();
      };
      for (unsigned count = 0; count < steps; ++count) step();

      detail::word::Attach marks = identity(Role::peer, 1);
      marks.region.format = rig.options.label.id;
      marks.seen = {.index = 2, .term_name = 0xBAD};
      const ConnectionId line = rig.network().dial();
      rig.network().say(line, detail::word::message(Verb::attach, marks));
      while (!rig.network().line(line).closed) step();
      if (!killed) rig.loop().run_until_idle();

      rig.restart();
      EXPECT_THAT(rig.read(kData, 64), Says(Status::refused, "old disk"));
      ASSERT_THAT(rig.restore(), IsOk());
      rig.restart();
      EXPECT_THAT(rig.read(kData, 64), IsOk());
    }
  }
}

TEST_F(LoggedRows, SurviveTheLossOfEitherLedger) {
  rig.marked = false;
  const MemoryDisk whole = rig.disk;
  for (const std::uint64_t copy : {0, 1}) {
    rig.kill();
    rig.disk = whole;
    rig.disk.discard(rig.area().ledger_at() + copy * TwinRecord::kBytes / 2, kBlockBytes);
    rig.restart();
    EXPECT_EQ(rows_left(), kRows);
  }
}

TEST_F(LoggedRows, AreRefusedWithBothLedgersGoneAndARestoreKeepsThem) {
  rig.disk.discard(rig.area().ledger_at(), TwinRecord::kBytes);
  expect_refusal_that_changes_nothing("both copies of its ledger");
  ASSERT_THAT(rig.restore(), IsOk());
  rig.restart();
  EXPECT_EQ(rows_left(), kRows);
}

TEST_F(LoggedRows, SurviveARestoreThatIsCutShortAtAnyStep) {
  rig.disk.discard(block_of(10), kBlockBytes);
  rig.disk.sync();
  const MemoryDisk damaged = rig.disk;
  for (std::uint64_t steps = 0, restored = 0; restored == 0; ++steps) {
    rig.kill();
    rig.disk = damaged;
    rig.restart();
    rig.disk.fail_after(steps);
    restored += rig.restore().ok() ? 1 : 0;
    rig.lose_power();
    rig.restart();
    ASSERT_THAT(rig.restore(), IsOk()) << steps;
    ASSERT_EQ(rows_left(), kRows - 1) << steps;
  }
}

TEST(DamagedPage, ThatNobodyHasReadIsFoundAndNamedByARestore) {
  Rig rig;
  rig.restart();
  rig.write(kData, filled(64, 1));
  ASSERT_TRUE(rig.stop());
  flip(rig.disk, detail::kRegionOffset + kData, 9);
  rig.restart();
  ASSERT_THAT(rig.restore(), IsOk());
  EXPECT_THAT(rig.reports.back(), testing::HasSubstr(detail::text("4096 bytes at address ", kData)));
  EXPECT_THAT(rig.read(kData + 8, 8), Gives(filled(8, 1)));
}

TEST(PagesFromBeforeTheFirstStart, AreKeptAndChecksummed) {
  Rig rig;
  rig.disk.write_through(detail::kRegionOffset + kParts[2], filled(kPageBytes, 1));
  rig.restart();
  ASSERT_TRUE(rig.stop());
  const MemoryDisk whole = rig.disk;
  flip(rig.disk, detail::kRegionOffset + kParts[2], 0);
  rig.restart();
  EXPECT_THAT(rig.read(kParts[2], 8), Says(Status::refused, "damaged"));
  rig.disk = whole;
  rig.restart();
  EXPECT_THAT(rig.read(kParts[2], kPageBytes), Gives(filled(kPageBytes, 1)));
}

TEST(ARestore, AfterKilledOneIsRefused) {
  Rig rig;
  rig.restart();
  word::Attach client = identity(Role::control);
  client.restoring = 1;
  const ConnectionId killed = rig.network().dial();
  ASSERT_THAT(rig.ask(killed, word::message(Verb::attach, client)), IsOk());
  rig.network().say(killed, word::message(Verb::begin_restore, std::uint64_t{7}));
  while (rig.loop().run_step()) continue;  // It is on its way to the disk.
  rig.network().hang_up(killed);

  const ConnectionId next = rig.attach(client);
  rig.loop().run_until_idle();
  ASSERT_THAT(rig.network().line(next).replies.at(0), IsOk());
  EXPECT_THAT(rig.ask(next, word::message(Verb::read_revocations, 0U, 0U)), IsOk());
  EXPECT_THAT(rig.ask(next, word::message(Verb::begin_restore, std::uint64_t{8})), IsOk());
  EXPECT_THAT(rig.ask(next, word::message(Verb::end_restore)), IsOk());

  // Two that chose one number must not both go on.
  const ConnectionId first = rig.network().dial(), second = rig.network().dial();
  for (const ConnectionId one : {first, second}) {
    ++client.stream;  // Each program draws its own.
    ASSERT_THAT(rig.ask(one, word::message(Verb::attach, client)), IsOk());
  }
  EXPECT_THAT(rig.ask(first, word::message(Verb::begin_restore, std::uint64_t{9})), IsOk());
  EXPECT_EQ(rig.ask(second, word::message(Verb::begin_restore, std::uint64_t{9})).status, Status::refused);
}

TEST(ARestore, ThatReconnectsIsRefusedByItsOwnBeginning) {
  Rig rig;
  rig.restart();
  word::Attach client = identity(Role::control);
  client.restoring = 1;
  client.stream = 77;
  const auto begin = word::message(Verb::begin_restore, std::uint64_t{8});
  const ConnectionId slow = rig.network().dial(), early = rig.network().dial();
  for (const ConnectionId one : {slow, early})
    ASSERT_THAT(rig.ask(one, word::message(Verb::attach, client)), IsOk());
  ASSERT_THAT(rig.ask(slow, begin), IsOk());
  EXPECT_THAT(rig.ask(early, begin), IsOk());
  EXPECT_THAT(rig.ask(early, word::message(Verb::end_restore)), IsOk());
}

}  // namespace
}  // namespace fablock::test
