// A server's first start on a file: one that an earlier release served, and one that was used by path.
#include <sysexits.h>
#include <fstream>

#include "fablock/column.hpp"
#include "platform/hash.hpp"
#include "server/io/stripe_file.hpp"
#include "sim/fake/manual_loop.hpp"
#include "tests/server/changes.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using word::LocalServers;

std::size_t rows_in(const std::string& url, const std::string& column) {
  return Column(Table::open(url)->find(column).value()).read()->rows.size();
}

constexpr int kDied = 9;

void open_both_stripes(const std::string& path) {
  for (const std::uint32_t stripe : {0, 1}) server::StripeFile(path, stripe, true, 0);
}

void serve_and_stop(const std::string& path) { LocalServers({.region = path, .moved = true}).stop().value(); }

// The process dies in place of that many-th change to a file. False if it got through its start first.
bool dies_starting(const std::string& path, int changes,
                   void (*start)(const std::string&) = open_both_stripes) {
  return Child([&] {
           std::atomic<int> left = changes;
           const BeforeEachChange dying([&](int /*file*/) { return left-- == 0 ? (_exit(kDied), 0) : 0; });
           start(path);
           return 0;
         }).wait() == kDied;
}

// Every test unpacks the same table, some many times. In one state folder, they would see each other's
// restores. And where a port came up twice, a client would rightly take the later copy for an old disk.
class WithItsOwnStateFolder : public testing::Test {
 public:
  ~WithItsOwnStateFolder() override { unsetenv("XDG_STATE_HOME"); }

 protected:
  void take_new_state_folder() { setenv("XDG_STATE_HOME", state_.file(text("state", ++taken_)).c_str(), 1); }

 private:
  TemporaryFolder state_;
  int taken_ = 0;
};

// version1/make says what the files hold. Unpacking them makes them copies.
class Version1 : public WithItsOwnStateFolder {
 protected:
  // Each time to a new place, or the marks would know it for an older copy.
  std::string unpack(const std::string& name) {
    take_new_state_folder();
    std::filesystem::remove_all(into);
    std::filesystem::create_directory(into = folder.file(text("files", ++unpacked)));
    EXPECT_EQ(Child([&] {
                return execlp("tar", "tar", "-xf", FABLOCK_VERSION1_FILES, "-C", into.c_str(), name.c_str(),
                              nullptr);
              }).wait(),
              0);
    return into + "/" + name;
  }

  static void zero(const std::string& path, std::uint64_t offset_in_area, std::size_t size) {
    const Medium medium(path);
    server::FileDisk(medium).write(server::version1_area(read_label(medium), 0) + offset_in_area,
                                   word::Bytes(size));
  }

  static void expect_whole(const std::string& path) {
    const LocalServers servers({.region = path, .memory = true, .moved = true});
    EXPECT_GT(open_pool(servers.url(), {})->revoked_through(0), 0);
    for (const char* column : {"a", "b"}) EXPECT_EQ(rows_in(servers.url(), column), 4);
  }

  static std::string opening(const std::string& path, bool moved = true) {
    const LocalServers servers({.region = path, .moved = moved});
    return failure_of([&] { open_pool(servers.url(), {}); });
  }

  TemporaryFolder folder{"/dev/shm"};
  std::string into;
  int unpacked = 0;
};

TEST_F(Version1, OpensWholeAfterAKillOrAPowerLossAndThenKeepsOldProgramsOut) {
  for (const char* name : {"region", "lost-power"}) {
    const std::string path = unpack(name);
    EXPECT_THAT(opening(path, false), fails_with(Errc::refused, "is a copy"));
    expect_whole(path);
    const Medium medium(path);
    const Label label = read_label(medium);
    EXPECT_EQ(label.version, kLabelVersion);
    EXPECT_GE(medium.next_data(label.medium_bytes()), server::version1_area(label, 2));
  }
}

TEST_F(Version1, OpensWholeThoughItsMigrationIsKilledAtAnyStep) {
  int changes = 0;
  for (std::string path; dies_starting(path = unpack("lost-power"), changes) && !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    expect_whole(path);
  }
  EXPECT_GT(changes, 20);
}

TEST_F(Version1, WithAGapInItsLogIsRefusedAndLosesNothingThatItsPagesHad) {
  const std::string path = unpack("region");
  zero(path, (128 << 10) + 10 * 4096, 64);
  EXPECT_THAT(opening(path), fails_with(Errc::refused, "damaged"));
  // Format 1 kept no note of restores.
  ASSERT_EQ(Command({"restore", "--above", "0", path}).child().wait(), EX_DATAERR);
  ASSERT_EQ(Command({"restore", "--accept-loss", path}).child().wait(), EX_USAGE);
  ASSERT_EQ(Command({"restore", "--accept-loss", "--above", "0", path}).child().wait(), 0);
  expect_whole(path);
}

TEST_F(Version1, WithEitherLedgerDamagedIsRefused) {
  for (const std::uint64_t copy : {0, 32 << 10}) {
    const std::string path = unpack("region");
    zero(path, copy + 24, 8);
    EXPECT_THAT(opening(path), fails_with(Errc::refused, "damaged"));
  }
}

// Format 2 served it for a while, and its mark remembers that.
TEST_F(Version1, FirstReleasesCopyOutranksMarks) {
  const std::string path = unpack("region");
  const Medium medium(path);
  const Label label = read_label(medium);
  server::FileDisk disk(medium);
  const std::uint64_t first = server::version1_area(label, 0), second = server::version1_area(label, 1);
  for (const std::uint64_t at : {first, first + (32 << 10), second, second + (32 << 10)}) {
    constexpr std::size_t kRestoreWord = 2, kLedgerWords = 2759;
    std::vector<std::uint64_t> ledger(kLedgerWords + 1);
    disk.read(at, std::as_writable_bytes(std::span(ledger)));
    ASSERT_EQ(ledger.back(), hash(std::span(ledger).first(kLedgerWords), 1));
    ledger[kRestoreWord] = 1'700'000'000'000'000'000;
    ledger.back() = hash(std::span(ledger).first(kLedgerWords), 1);
    disk.write(at, std::as_bytes(std::span(ledger)));
  }
  std::array<std::uint64_t, 4> mark{label.id, /*entry=*/1'000'000};
  mark[3] = hash(std::span(mark).subspan<1, 2>(), label.id);
  std::ofstream(path + ".fablock-mark.stripe0")
      .write(reinterpret_cast<const char*>(mark.data()), sizeof mark);
  EXPECT_THAT(opening(path), fails_with(Errc::refused, "old disk"));
}

class Version2 : public WithItsOwnStateFolder {
 protected:
  Version2() { unpack(); }

  void unpack() {
    take_new_state_folder();
    std::filesystem::remove_all(into);
    std::filesystem::create_directory(into = folder.file(text("files", ++unpacked)));
    lone = into + "/lone";
    mapped = into + "/mapped";
    EXPECT_EQ(Child([&] {
                return execlp("tar", "tar", "-xf", FABLOCK_VERSION2_FILES, "--no-same-owner", "-C",
                              into.c_str(), nullptr);
              }).wait(),
              0);
  }

  bool was_written(const std::string& name) const {
    struct Idle : server::Store::Listener {
      void on_durable(server::Position /*last*/) override {}
      void on_checkpoint() override {}
      void on_fault() override {}
    } listener;
    server::StripeFile file(into + "/" + name, 0, /*moved=*/true, 0);
    server::ManualLoop loop;
    return server::Store(loop, file.disk(), file.store_options(), listener).written();
  }

  TemporaryFolder folder{"/dev/shm"};
  std::string into, lone, mapped;
  int unpacked = 0;
};

TEST_F(Version2, AServersFileOpensWholeThoughItsFirstStartIsKilledAtAnyStep) {
  int changes = 0;
  for (bool died = true; died && !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    unpack();
    died = dies_starting(lone, changes, serve_and_stop);
    EXPECT_EQ(rows_in(LocalServers({.region = lone, .moved = true}).url(), "a"), 2);
    EXPECT_EQ(rows_in(LocalServers({.region = lone}).url(), "a"), 2);
    EXPECT_EQ(read_label(Medium(lone)).version, kLabelVersion);
  }
  EXPECT_GT(changes, 8);
}

TEST_F(Version2, AFileThatWasOpenedByPathOpensWholeWithItsMarkOrWithout) {
  for (const bool marked : {true, false}) {
    unpack();
    if (!marked) std::filesystem::remove(mapped + ".fablock-mark");
    for (int time = 0; time < 2; ++time) EXPECT_EQ(rows_in(mapped, "a"), 2);
    EXPECT_EQ(read_label(Medium(mapped)).version, kLabelVersion);
  }
}

TEST_F(Version2, ItsMarksStillShowAnOlderCopy) {
  for (const std::string& path : {lone, mapped}) std::filesystem::rename(path + ".old", path);
  const LocalServers servers({.region = lone, .moved = true});
  EXPECT_THAT(failure_of([&] { open_pool(servers.url(), {}); }), fails_with(Errc::refused, "old disk"));
  EXPECT_THAT(failure_of([&] { Table::open(mapped).value(); }), fails_with(Errc::bad_region, "older copy"));
}

TEST_F(Version2, ItsLedgerAndLogShowWhetherAClientWrote) {
  EXPECT_TRUE(was_written("lone"));
  EXPECT_TRUE(was_written("lone.old"));
  EXPECT_FALSE(was_written("unused"));
}

TEST(FirstStart, OnAFileThatWasUsedByPathMayBeKilledAtAnyStep) {
  for (int changes = 0; !HasFailure(); ++changes) {
    const TemporaryRegion region(striped_table(2));
    Column(region.open().domain("a").value()).append(std::as_bytes(std::span("row"))).value();
    const bool died = dies_starting(region.path(), changes);
    const LocalServers servers({.region = region.path(), .memory = true});
    EXPECT_EQ(rows_in(servers.url(), "a"), 1) << changes;
    if (!died) return;
  }
}

}  // namespace
}  // namespace fablock::test
