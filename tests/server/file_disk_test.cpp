// The kernel tells each open file of a failed write-back once.
#include "server/io/file_disk.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <set>

#include "server/core/block_buffer.hpp"
#include "tests/server/changes.hpp"
#include "tests/support/temporary.hpp"

namespace {

thread_local std::vector<off_t>* sizes_of_holes = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the linker's --wrap picks these names.
extern "C" {
int __real_fallocate(int, int, off_t, off_t);
int __wrap_fallocate(int file, int mode, off_t offset, off_t size) {
  if (sizes_of_holes != nullptr) sizes_of_holes->push_back(size);
  return __real_fallocate(file, mode, offset, size);
}
}
// NOLINTEND(readability-identifier-naming)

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

TEST(FileDisk, ShowsEachWriteWhetherOrNotItPassedTheCache) {
  const TemporaryFolder folder;
  const Medium medium(folder.file("disk"), O_CREAT);
  server::FileDisk disk(medium);
  server::BlockBuffer buffer;
  word::Bytes expected(4 * server::kBlockBytes), found(expected.size());
  disk.write(0, expected);
  unsigned value = 0;
  for (const auto way : {&server::Disk::write_uncached, &server::Disk::write, &server::Disk::write_through}) {
    for (const auto& [offset, size] : {std::pair(4096, 8192), {4000, 4096}, {8192, 100}}) {
      const std::span bytes = buffer.take(size);
      std::ranges::fill(bytes, static_cast<std::byte>(++value));
      std::ranges::copy(bytes, &expected[offset]);
      (disk.*way)(offset, bytes);
      disk.read(0, found);
      ASSERT_EQ(found, expected) << value;
    }
  }
}

TEST(FileDisk, MakesALargeHoleWholeAndNoLargerThanItWasAsked) {
  constexpr std::uint64_t kPage = server::kBlockBytes, kEnd = std::uint64_t{64} << 30;
  const TemporaryFolder folder;
  const Medium medium(folder.file("disk"), O_CREAT);
  server::FileDisk disk(medium);
  disk.write(0, word::Bytes(7 << 20, std::byte{1}));
  for (const std::uint64_t offset : {kEnd / 2, kEnd - kPage})
    disk.write(offset, word::Bytes(2 * kPage, std::byte{1}));
  disk.sync();
  disk.discard(kPage, kEnd - kPage);
  word::Bytes found(2 * kPage);
  for (const std::uint64_t offset : {0UL, 2UL << 20, 6UL << 20, kEnd / 2, kEnd - kPage}) {
    disk.read(offset, found);
    EXPECT_EQ(std::ranges::count(found, std::byte{1}), offset == 0 || offset == kEnd - kPage ? kPage : 0)
        << offset;
  }
}

// The log's writes wait for the whole of each call.
TEST(FileDisk, LargeRemovalStallsStripe) {
  const TemporaryFolder folder;
  const Medium medium(folder.file("disk"), O_CREAT);
  server::FileDisk disk(medium);
  disk.write(0, word::Bytes(16 << 20, std::byte{1}));
  std::vector<off_t> sizes;
  sizes_of_holes = &sizes;
  disk.discard(0, 16 << 20);
  sizes_of_holes = nullptr;
  EXPECT_EQ(sizes, std::vector<off_t>(8, 2 << 20));
}

}  // namespace
}  // namespace fablock::test
