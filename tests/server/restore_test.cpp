// The commands that stand beside `fablock serve`.
#include "fablock/column.hpp"
#include "fabric/life_step.hpp"
#include "region/header.hpp"
#include "tests/server/served.hpp"
#include "tests/support/margin.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

void restore(const std::string& region, const char* option = "--") {
  Command command({"restore", option, region});
  EXPECT_THAT(command.read_all(), HasSubstr("every life is revoked"));
  EXPECT_EQ(command.child().wait(), 0);
}

std::uint64_t append(const Table& table, const std::string& name) {
  const Receipt receipt = Column(table.domain(name).value()).append(std::as_bytes(std::span(name)));
  receipt.value();
  return receipt.epoch;
}

std::size_t rows_in(const Table& table, const std::string& name) {
  return Column(table.find(name).value()).read()->rows.size();
}

TEST(Restore, ABackupKeepsShortFramesByPathAndWhenItIsServedAgain) {
  Served served(small_table(), {});
  for (int row = 0; row < 3; ++row) append(served.table(), "x");
  const std::string backup = served.path() + ".copy";
  Command command({"backup", served.url(), backup});
  command.read_all();
  ASSERT_EQ(command.child().wait(), 0);
  const auto append_and_expect = [](const Table& table, std::size_t rows) {
    append(table, "x");
    EXPECT_EQ(rows_in(table, "x"), rows);
    EXPECT_EQ(Column(table.find("x").value()).positions_for(64), 10U);
  };
  restore(backup, "--above=1000000");
  append_and_expect(Table::open(backup).value(), 4);
  served.start(0, backup);
  append_and_expect(served.table(), 5);
}

TEST(Restore, RevokesEveryLifeRaisesEveryEpochAndMarksEveryDomainDirty) {
  Served served(small_table(), {});
  append(served.table(), "kept");
  const std::string backup = served.back_up();
  const Table survivor = served.table();
  std::uint64_t highest = 0;
  for (int round = 0; round < 20; ++round)
    highest = std::max(append(survivor, "kept"), append(survivor, "lost"));
  Guard held = survivor.find("kept")->lock().value();

  served.start(0, backup);
  EXPECT_THAT(failure_of([&] { held.check().value(); }), testing::Not("no failure"));
  EXPECT_TRUE(eventually([&] { return Table::open(served.url()).is(Errc::refused); }));
  restore(served.url(), "--accept-loss");

  const Table table = served.table();
  const Guard guard = table.find("kept")->lock().value();
  EXPECT_TRUE(guard.dirty());
  EXPECT_GT(guard.epoch(), std::max(highest, held.epoch()) + kBeyondTheClock);
  EXPECT_EQ(rows_in(table, "kept"), 1);
  EXPECT_TRUE(table.find("lost").is(Errc::not_found));
  EXPECT_GT(append(table, "lost"), highest);
  EXPECT_TRUE(held.write(0, std::as_bytes(std::span("late"))).is(Errc::revoked));
  EXPECT_TRUE(eventually([&] { return survivor.find("kept").is(Errc::refused); }));
}

TEST(Restore, ShutsOutAPeerThatWasStillConnected) {
  const Served served;
  const auto pool = served.pool();
  const auto fabric = pool->attach(0, 1);
  const Address line = detail::Layout::catalogue(detail::Layout::kCatalogueLines - 1);  // Nothing uses it.
  publish(*fabric, line, 1);
  restore(served.url());
  EXPECT_THAT(failure_of([&] { publish(*fabric, line, 2); }), fails_with(Errc::revoked, "restored"));
  EXPECT_THAT(failure_of([&] { pool->revoked_through(0); }), fails_with(Errc::refused, "open it again"));
  const auto fresh = served.pool();
  EXPECT_EQ(detail::read_word(*fresh->observe(), line), 1);
  EXPECT_EQ(fresh->revoked_through(0), detail::kLifeStep);
}

TEST(Restore, BringsAnyOneOldStripeBackInLineWithTheOthers) {
  const std::vector<std::string> names{"a", "b", "c", "d"};
  for (const std::uint32_t old : {0, 1}) {
    Served served(striped_table(2), {});
    const std::string backup = served.back_up();
    std::uint64_t highest = 0;
    for (const std::string& name : names) highest = std::max(highest, append(served.table(), name));
    served.start(old, backup);
    restore(served.url(), "--accept-loss");
    const Table table = served.table();
    std::size_t rows = 0;
    for (const std::string& name : names) {
      EXPECT_GT(append(table, name), highest);
      rows += rows_in(table, name);
    }
    // Stripe 0 has the catalogue, so with it every domain is lost. With stripe 1 only its own are emptied.
    EXPECT_EQ(rows, old == 0 ? 4 : 6);
  }
}

TEST(Restore, ShowsNoneOfAnOldStripesBytesInADomainThatIsNewer) {
  for (const bool deleted_by_then : {false, true}) {
    Served served(striped_table(2), {});
    const std::array<std::uint64_t, 1> secret{42};
    for (const char* name : {"a", "b"}) {
      served.table().domain(name)->lock()->write(0, std::as_bytes(std::span(secret))).value();
    }
    std::string backup = served.back_up();
    for (const char* name : {"a", "b"}) served.table().remove(name).value();
    if (deleted_by_then) backup = served.back_up();
    for (const char* name : {"c", "d"}) served.table().domain(name).value();
    served.start(1, backup);
    restore(served.url(), "--accept-loss");
    for (const char* name : {"c", "d"}) {
      std::array<std::uint64_t, 1> found{1};
      served.table().find(name)->lock()->read(0, std::as_writable_bytes(std::span(found))).value();
      EXPECT_EQ(found[0], 0) << name;
      append(served.table(), name);
    }
  }
}

TEST(Restore, MakesADomainUsableWhoseIndexAnOldStripeHadOnlySkipped) {
  Served served(striped_table(2), {});
  served.table().domain("first").value();
  served.table().remove("first").value();
  for (const char* name : {"at-2", "at-1", "at-4"}) served.table().domain(name).value();
  const std::string backup = served.back_up();
  served.table().domain("at-3").value();
  served.start(1, backup);
  restore(served.url(), "--accept-loss");
  append(served.table(), "at-3");
  EXPECT_EQ(rows_in(served.table(), "at-3"), 1);
}

TEST(Restore, KeepsThePlainDataOfADomainWhoseRecordIsDamaged) {
  const Served served;
  const std::array<std::uint64_t, 1> data{42};
  served.table().domain("a")->lock()->write(0, std::as_bytes(std::span(data))).value();
  const auto pool = served.pool();
  const auto fabric = pool->administer();
  publish(*fabric, detail::read_layout(*fabric, pool->spec()).domain(1).record(), 1);
  restore(served.url(), "--accept-loss");
  std::array<std::uint64_t, 1> found{};
  served.table().find("a")->lock()->read(0, std::as_writable_bytes(std::span(found))).value();
  EXPECT_EQ(found, data);
}

TEST(Restore, WorksOnAFileAndADiskFromBeforeItIsThenOld) {
  Served served(small_table(), {});
  append(served.table(), "orders");
  const std::string backup = served.back_up();
  served.stop();
  restore(served.path());
  served.start();
  EXPECT_TRUE(served.table().find("orders")->lock()->dirty());
  const auto witness = served.pool();
  served.start(0, backup);
  EXPECT_THAT(failure_of([&] { witness->revoked_through(0); }), fails_with(Errc::refused, "old disk"));
}

TEST(FormatOverTheNetwork, NeedsOverwriteAndTheSameShape) {
  const Served served;
  const Table old = served.table();
  append(old, "orders");
  FormatOptions options = small_table();
  EXPECT_TRUE(Table::format(served.url(), options).is(Errc::already_exists));
  options.overwrite = true;
  options.peers *= 2;
  EXPECT_TRUE(Table::format(served.url(), options).is(Errc::invalid_argument));
  EXPECT_EQ(rows_in(old, "orders"), 1);
  options.peers /= 2;
  Table::format(served.url(), options).value();
  EXPECT_TRUE(served.table().find("orders").is(Errc::not_found));
  EXPECT_TRUE(eventually([&] { return old.find("orders").is(Errc::refused); }));
}

TEST(Cluster, RunsServersAndPeersAsProcessesAndKeepsWhatTheyCommitted) {
  const TemporaryRegion region(striped_table(2));
  Command cluster({"cluster", region.path(), "--peers", "3", "--seconds", "1"});
  std::istringstream said(cluster.read_all());
  ASSERT_EQ(cluster.child().wait(), 0) << said.str();
  std::size_t processes = 0, committed = 0, failed = 0;
  for (std::string line; std::getline(said, line);) {
    processes += line.find(" is process ") != std::string::npos ? 1 : 0;
    std::size_t rows = 0, failures = 0;
    sscanf(line.c_str(), "peer %*d committed %zu rows; %zu", &rows, &failures);
    committed += rows;
    failed += failures;
  }
  EXPECT_EQ(processes, 5);

  const detail::word::LocalServers servers({.region = region.path()});
  const Table table = Table::open(servers.url()).value();
  std::size_t stored = 0;
  for (int column = 0; column < 8; ++column) stored += rows_in(table, "demo/" + std::to_string(column));
  EXPECT_THAT(stored, testing::AllOf(testing::Ge(committed), testing::Le(committed + failed)));
}

// The revocation nearly always comes before the peer has made its last column.
TEST(Cluster, RevokedDemoPeerFailsCluster) {
  FormatOptions options = small_table();
  options.peers = 2;
  const TemporaryRegion region(options);
  Command cluster({"cluster", region.path(), "--peers", "1"});
  std::string line;
  while (!line.starts_with("region ")) ASSERT_NE(line = cluster.read_line(), "");
  const std::string url = line.substr(7, line.size() - 8);
  const auto comes = [&](const char* name) {
    return eventually([&] { return bool(ColumnReader::open(url, name)); });
  };
  ASSERT_TRUE(comes("demo/0"));
  const auto pool = detail::open_pool(url, {});
  for (const detail::Seat seat : {0, 1}) revoke_fully(*pool, seat, detail::kLifeStep);
  EXPECT_TRUE(comes("demo/7"));
  cluster.child().send(SIGTERM);
  const std::string said = cluster.read_all();
  EXPECT_EQ(cluster.child().wait(), 0) << said;
}

TEST(Cluster, GivesACommandTheRegionAndReportsItsFailure) {
  const TemporaryFolder folder;
  Command cluster({"cluster", folder.file("pool"), "--memory", "--servers", "1", "--peers", "2", "--", "sh",
                   "-c", "echo $FABLOCK_PEER sees $FABLOCK_REGION; exit $FABLOCK_PEER"});
  EXPECT_THAT(cluster.read_all(), testing::AllOf(HasSubstr("0 sees tcp://"), HasSubstr("1 sees tcp://")));
  EXPECT_NE(cluster.child().wait(), 0);
}

}  // namespace
}  // namespace fablock::test
