// The steward that `fablock serve` starts, and `fablock steward`.
#include <sys/xattr.h>

#include "submit/submitter.hpp"
#include "tests/server/served.hpp"
#include "tests/support/stewards.hpp"

namespace fablock::test {
namespace {

using detail::Rank;

FormatOptions with_offices(Backend backend = Backend::shim) {
  FormatOptions options = small_table();
  options.backend = backend;
  return options;
}

void run(std::vector<std::string> words) {
  Command command(std::move(words));
  const std::string said = command.read_all();
  ASSERT_EQ(command.child().wait(), 0) << said;
}

class StewardBesideServer : public testing::Test {
 protected:
  const TemporaryRegion region_{with_offices()};
  ServerProcess server_{{region_.path(), "--memory", "--threads", "2"}};
};

TEST_F(StewardBesideServer, IsReplacedWhenKilledAndEndsWithItsServer) {
  OfficeUser user(server_.url());
  const std::uint64_t term = user.await_steward(Rank::beside_leader).id;
  const pid_t first = steward_of(server_.child().pid());

  kill(first, SIGKILL);

  user.await_steward(Rank::beside_leader, term);
  const pid_t second = steward_of(server_.child().pid(), first);
  kill(second, SIGSTOP);
  server_.child().kill();
  EXPECT_TRUE(eventually([&] { return has_exited(second); }));
  EXPECT_THAT(server_.command().read_all(), testing::HasSubstr("its steward ended with status 137"));
}

TEST_F(StewardBesideServer, GoesOnThroughARestoreAndAFormat) {
  const pid_t steward = steward_of(server_.child().pid());
  const auto is_served = [&] {
    return Child([&] { return OfficeUser(server_.url()).await_steward(Rank::beside_leader), 0; }).wait() == 0;
  };
  ASSERT_TRUE(is_served());
  run({"restore", server_.url()});
  EXPECT_TRUE(is_served());
  FormatOptions again = with_offices();
  again.overwrite = true;
  ASSERT_EQ(Child([&] { return Table::format(server_.url(), again).value(), 0; }).wait(), 0);
  EXPECT_TRUE(is_served());
  EXPECT_EQ(steward_of(server_.child().pid()), steward);
}

// Its parcels may still lie in the leader's memory, and only its revocation keeps a steward from judging
// them.
TEST_F(StewardBesideServer, FindsEveryEarlierLifeRevokedAfterARestore) {
  const auto join = [&] {
    return Child([&] { return static_cast<int>(Table::open(server_.url())->identity().life); }).wait();
  };
  const int first = join();
  ASSERT_EQ(first, detail::kLifeStep);
  run({"restore", server_.url()});
  EXPECT_GT(join(), first);
}

TEST_F(StewardBesideServer, ReachesItWithNoTcp) {
  OfficeUser(server_.url()).await_steward(Rank::beside_leader);
  const std::string process = detail::text("/proc/", steward_of(server_.child().pid()));
  int sockets = 0;
  for (const auto& descriptor : std::filesystem::directory_iterator(process + "/fd")) {
    std::array<char, 32> protocol{};
    if (getxattr(descriptor.path().c_str(), "system.sockprotoname", protocol.data(), protocol.size()) <= 0)
      continue;
    ++sockets;
    EXPECT_THAT(protocol.data(), testing::Not(testing::StartsWith("TCP")));
  }
  EXPECT_GT(sockets, 2);
}

TEST(StewardWithASecret, NeedsNoFileForIt) {
  const TemporaryRegion region(with_offices());
  const std::string given = region.path() + ".given", kept = region.path() + ".kept";
  std::ofstream(given) << "a secret of more than sixteen bytes";
  std::filesystem::permissions(given, std::filesystem::perms::owner_read);
  ServerProcess server({region.path(), "--memory", "--threads", "2", "--secret-file", given});
  std::filesystem::rename(given, kept);
  kill(steward_of(server.child().pid()), SIGKILL);
  EXPECT_TRUE(OfficeUser(server.url(), {.secret_file = kept}).await_steward(Rank::beside_leader).open);
}

TEST(StewardCommand, RelievesASenderOnMemoryAndLetsTheIdleFileBeRestored) {
  const TemporaryRegion region(with_offices());
  Command steward({"steward", region.path()});
  const auto is_served_and_left = [&] {
    return Child([&] {
             OfficeUser user(region.path());
             user.await_steward(Rank::standalone);
             return eventually([&] { return user.state().closed(); }) ? 0 : 1;
           }).wait() == 0;
  };
  ASSERT_TRUE(is_served_and_left());
  run({"restore", region.path()});
  EXPECT_TRUE(is_served_and_left());
  steward.child().send(SIGTERM);
  EXPECT_EQ(steward.child().wait(), 0);
}

TEST(StewardCommand, IsAPeerOnTheDirectBackEnd) {
  const TemporaryRegion region(with_offices(Backend::direct));
  Command steward({"steward", region.path()});
  OfficeUser user(region.path());
  ASSERT_TRUE(eventually([&] { return user.state().served(); }));
  EXPECT_FALSE(detail::is_office_seat(user.state().term.holder.seat));
  steward.child().send(SIGTERM);
  EXPECT_EQ(steward.child().wait(), 0);
  EXPECT_TRUE(user.state().closed());
}

// A peer whose rows all go to stewards, as if its visits had fallen behind.
struct HurriedPeer {
  explicit HurriedPeer(const TemporaryRegion& region) : table(Table::open(region.path()).value()) {
    detail::Submitter::of(detail::Access::peer(table)).offices.use_for_every_row();
  }

  AppendCounts send(std::size_t rows) const {
    for (std::size_t row = 0; row < rows; ++row) column.submit(std::as_bytes(std::span(&row, 1))).value();
    flush(table, Deadline::never()).value();
    return append_counts(table);
  }

  const Table table;
  const Column column{table.domain("rows", 64 << 10).value()};
};

FormatOptions with_one_office(Backend backend) {
  FormatOptions options = with_offices(backend);
  options.peers = 4;
  options.dead_after = std::chrono::seconds(20);
  return options;
}

TEST(StewardCommand, CarriesRowsOnMemory) {
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    const TemporaryRegion region(with_one_office(backend));
    const Command steward({"steward", region.path()});
    OfficeUser user(region.path());
    const HurriedPeer peer(region);
    const auto carries_a_row = [&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));  // So that the column lasts.
      const detail::TermLine term = user.state().term;
      const std::uint64_t offered = append_counts(peer.table).offered;
      return peer.send(1).offered > offered && term.rank == Rank::standalone &&
             user.state().term.id == term.id;
    };
    EXPECT_TRUE(eventually(carries_a_row));
    EXPECT_EQ(peer.column.read()->rows.size(), append_counts(peer.table).rows);
  }
}

TEST(SendersOnTheDirectBackEnd, ServeAndSucceedOneThatWasKilled) {
  const TemporaryRegion region(with_one_office(Backend::direct));
  Child([&] {
    const HurriedPeer peer(region);
    peer.send(100);
    return raise(SIGKILL);
  }).wait();
  const detail::TermLine left = OfficeUser(region.path()).state().term;
  EXPECT_TRUE(left.open && left.rank == Rank::sender);

  const HurriedPeer peer(region);
  EXPECT_EQ(peer.send(100).offered, 100);
  EXPECT_EQ(peer.column.read()->rows.size(), 200);
}

TEST(StewardCommand, RefusesAStripeThatTheRegionLacks) {
  const TemporaryRegion region;
  Command steward({"steward", region.path(), "--stripe", "1"});
  EXPECT_THAT(steward.read_all(), testing::HasSubstr("no stripe 1"));
  EXPECT_EQ(steward.child().wait(), 64);
}

}  // namespace
}  // namespace fablock::test
