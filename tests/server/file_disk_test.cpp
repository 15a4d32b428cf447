// The kernel tells each open file of a failed write-back once.
#include "server/io/file_disk.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <set>

#include "tests/server/changes.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace detail;

// A disk refuses to pass over the cache for less than a sector, which may be more than a page.
TEST(FileDisk, LargeSectorsMakeMirrorsDamaged) {
  const TemporaryFolder folder;
  const Medium medium(folder.file("disk"), O_CREAT);
  server::FileDisk disk(medium);
  disk.write(0, word::Bytes(8192, std::byte{7}));
  word::Bytes part(100);
  disk.read_uncached(1, part);
  EXPECT_EQ(part, word::Bytes(100, std::byte{7}));
}

TEST(FileDisk, LedgerTakesLogsWriteError) {
  const TemporaryFolder folder;
  const Medium medium(folder.file("disk"), O_CREAT);
  server::FileDisk disk(medium);
  std::latch under_way(2);
  std::mutex mutex;
  std::set<int> told;
  const BeforeEachChange failing([&](int descriptor) {
    under_way.arrive_and_wait();
    const std::scoped_lock lock(mutex);
    return told.insert(descriptor).second ? ENOSPC : 0;
  });

  const auto write = [&](std::uint64_t offset) {
    return attempt([&] { disk.write_through(offset, server::Bytes(4096)); });
  };
  auto ledger = std::async(std::launch::async, write, 0);
  EXPECT_TRUE(write(4096).is(Errc::no_space));
  EXPECT_TRUE(ledger.get().is(Errc::no_space));
}

}  // namespace
}  // namespace fablock::test
