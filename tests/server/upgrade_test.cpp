// A server's first start on a file: one that version 1 served, and one that was used by path.
#include <sysexits.h>

#include <sys/uio.h>

#include "fablock/column.hpp"
#include "server/io/stripe_file.hpp"
#include "tests/server/served.hpp"

namespace {

// The process dies in place of that many-th change to a file. Negative for never.
std::atomic<int> changes_left = -1;
constexpr int kDied = 9;

void count_change() {
  if (changes_left >= 0 && changes_left-- == 0) _exit(kDied);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap picks these names.
extern "C" {
ssize_t __real_pwritev2(int, const iovec*, int, off_t, int);
int __real_ftruncate(int, off_t);
int __real_fdatasync(int);
ssize_t __wrap_pwritev2(int file, const iovec* parts, int count, off_t offset, int flags) {
  return count_change(), __real_pwritev2(file, parts, count, offset, flags);
}
int __wrap_ftruncate(int file, off_t size) { return count_change(), __real_ftruncate(file, size); }
int __wrap_fdatasync(int file) { return count_change(), __real_fdatasync(file); }
}
// NOLINTEND(readability-identifier-naming)

namespace fablock::test {
namespace {

using namespace detail;
using word::LocalServers;

std::size_t rows_in(const std::string& url, const std::string& column) {
  return Column(Table::open(url)->find(column).value()).read()->rows.size();
}

// False if it got through its start first.
bool dies_starting(const std::string& path, int changes) {
  return Child([&] {
           changes_left = changes;
           for (const std::uint32_t stripe : {0, 1}) server::StripeFile(path, stripe, true, 0);
           return 0;
         }).wait() == kDied;
}

// version1/make says what the files hold. Unpacking them makes them copies.
class Version1 : public testing::Test {
 protected:
  std::string unpack(const std::string& name) const {
    std::filesystem::remove_all(folder.file("files"));
    std::filesystem::create_directory(folder.file("files"));
    const std::string into = folder.file("files");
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
  ASSERT_EQ(Command({"restore", path}).child().wait(), EX_USAGE);
  ASSERT_EQ(Command({"restore", "--above", "0", path}).child().wait(), 0);
  expect_whole(path);
}

TEST_F(Version1, WithEitherLedgerDamagedIsRefused) {
  for (const std::uint64_t copy : {0, 32 << 10}) {
    const std::string path = unpack("region");
    zero(path, copy + 24, 8);
    EXPECT_THAT(opening(path), fails_with(Errc::refused, "damaged"));
  }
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
