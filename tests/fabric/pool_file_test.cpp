// Making and opening a pool's file, and what happens when the file or its disk is not as it should be.
#include <fcntl.h>
#include <sys/mount.h>

#include <fstream>
#include <random>

#include "fabric/file/label.hpp"
#include "tests/fabric/pool_in_file.hpp"

namespace fablock::test {
namespace {

namespace fs = std::filesystem;

void patch(const std::string& path, std::uint64_t offset, std::span<const std::byte> bytes) {
  ASSERT_EQ(pwrite(Medium(path).descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset)),
            std::ssize(bytes));
}

class PoolFiles : public PoolInFile {
 protected:
  auto try_open() const {
    return attempt([&] { open(); });
  }
  auto try_create(bool overwrite = false) const {
    return attempt([&] { create(kSpec, overwrite); });
  }
};

TEST_F(PoolFiles, WhatIsNoPoolIsRefusedByName) {
  EXPECT_THAT(try_open(), FailsWith(Errc::not_found, path_));
  EXPECT_THAT(attempt([&] { open_pool(folder_.path(), {}); }), FailsWith(Errc::bad_region, "regular file"));
  std::ofstream(path_).flush();
  EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "empty"));
  std::ofstream(path_) << "name,price\n";
  EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "foreign"));
}

TEST_F(PoolFiles, WhatAProgramPrintsToAClosedStreamNeverReachesThePool) {
  create();
  Child daemon([&] {
    constexpr std::array kStreams{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
    for (const int stream : kStreams) close(stream);
    const auto pool = open();
    return std::ranges::any_of(kStreams, [](int stream) { return write(stream, "hello", 5) >= 0; }) ? 1 : 0;
  });
  EXPECT_EQ(daemon.wait(), 0);
  EXPECT_TRUE(try_open());
}

TEST_F(PoolFiles, ATruncatedPoolIsRefusedByName) {
  create();
  for (const std::uint64_t size :
       {fs::file_size(path_) - 1, kRegionOffset, std::uint64_t{64}, std::uint64_t{20}}) {
    fs::resize_file(path_, size);
    EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "truncated"));
  }
}

TEST_F(PoolFiles, ANewerOrDamagedLabelIsRefusedByName) {
  create();
  patch(path_, 30, pattern(2, 0));
  EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "damaged"));
  patch(path_, 16, std::array{std::byte{kLabelVersion + 1}});
  EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "newer"));
}

TEST_F(PoolFiles, OnlyAnEmptyFileIsFormattedWithoutBeingTold) {
  std::ofstream(path_) << "precious";
  EXPECT_THAT(try_create(), FailsWith(Errc::already_exists, "other data"));
  EXPECT_EQ(fs::file_size(path_), 8);
  fs::resize_file(path_, 0);
  EXPECT_TRUE(try_create());
  EXPECT_THAT(try_create(), FailsWith(Errc::already_exists, "a table"));
  EXPECT_TRUE(try_open());
}

TEST_F(PoolFiles, OverwritingKeepsLinksAndPermissionsAndShutsOutTheOldPeers) {
  const std::string target = folder_.file("target");
  fs::create_symlink(target, path_);
  create();
  fs::permissions(target, fs::perms::owner_read | fs::perms::owner_write);
  const auto old_pool = open();
  const auto old_peer = old_pool->attach(0, 1);
  PoolSpec smaller = kSpec;
  smaller.stripe_bytes /= 2;
  create(smaller, true);
  write_word(*old_peer, kSpec.size() - kLineBytes, 1);
  EXPECT_THAT(attempt([&] { old_peer->complete(); }), FailsWith(Errc::revoked));
  EXPECT_THAT(attempt([&] { old_pool->attach(0, 2); }), FailsWith(Errc::bad_region, "formatted anew"));
  EXPECT_EQ(open()->spec(), smaller);
  EXPECT_EQ(open()->revoked_through(0), 0);
  EXPECT_TRUE(fs::is_symlink(path_));
  EXPECT_EQ(fs::status(target).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(PoolFiles, AnOverwriteThatFailsLeavesTheOldPoolAndItsPeersWorking) {
  create();
  const auto pool = open();
  const auto peer = pool->attach(0, 1);
  const auto fill = [](Pool&) { fail(Errc::no_space, "the disk is full"); };
  EXPECT_THAT(attempt([&] { create_pool(path_, kSpec, true, fill); }), FailsWith(Errc::no_space));
  write_word(*peer, 0, 1);
  peer->complete();
  EXPECT_EQ(read_word(*open()->attach(1, 1), 0), 1);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_.path()), {}), 3);
}

TEST_F(PoolFiles, NoFileIsMadeForAMissingDeviceOrAnAddress) {
  const auto try_at = [](const std::string& path) {
    return attempt([&] { create_pool(path, kSpec, false, [](Pool&) {}); });
  };
  EXPECT_THAT(try_at("/dev/dax987.0"), FailsWith(Errc::not_found, "no device"));
  EXPECT_THAT(try_at("127.0.0.1:7411"), FailsWith(Errc::invalid_argument, "tcp://127.0.0.1:7411"));
  EXPECT_TRUE(try_at(folder_.file("127.0.0.1:7411")));
}

TEST_F(PoolFiles, AStoppedFormatHoldsUpNobodyForEver) {
  const Medium stopped(path_, O_CREAT);
  {
    const ByteLock formatting(stopped, kFormatLockByte);
    EXPECT_THAT(attempt([&] { open({.join_timeout = 20ms}); }), FailsWith(Errc::timeout, "formatting"));
  }
  create();
  const ByteLock formatting(stopped, kFormatLockByte);
  EXPECT_TRUE(try_open());
  EXPECT_THAT(try_create(), FailsWith(Errc::already_exists));
}

TEST_F(PoolFiles, AnInterruptedFormatIsRefusedAndCanBeDoneAgain) {
  Child formatter([&] {
    create_pool(path_, kSpec, false, [](Pool& pool) {
      write_word(*pool.administer(), 0, 1);
      raise(SIGKILL);
    });
    return 0;
  });
  ASSERT_EQ(formatter.wait(), 128 + SIGKILL);
  EXPECT_THAT(try_open(), FailsWith(Errc::bad_region, "half formatted"));
  EXPECT_TRUE(try_create());
  EXPECT_TRUE(try_open());
}

TEST_F(PoolFiles, OfManyRacingFormatsOneWinsAndAllCanThenOpenIt) {
  for (int round = 0; round < 20; ++round) {
    fs::remove(path_);
    std::atomic<int> winners = 0;
    const auto format_or_open = [&] {
      const auto fill = [&](Pool& pool) { write_word(*pool.administer(), 0, ++winners); };
      const Result<> made = attempt([&] { create_pool(path_, kSpec, false, fill); });
      EXPECT_TRUE(made || made.is(Errc::already_exists));
      const auto pool = open();
      EXPECT_EQ(read_word(*pool->observe(), 0), 1);
    };
    std::vector<std::jthread> racers(4);
    for (std::jthread& racer : racers) racer = std::jthread(format_or_open);
    racers.clear();
    EXPECT_EQ(winners, 1);
  }
}

TEST_F(PoolFiles, OnlyTouchedPagesTakeSpace) {
  PoolSpec huge = kSpec;
  huge.stripe_bytes = std::uint64_t{1} << 36;
  create(huge);
  const auto pool = open();
  const auto fabric = pool->attach(0, 1);
  for (Address address = 0; address < huge.size(); address += huge.size() / 64)
    write_word(*fabric, address, 1);
  EXPECT_LT(Medium(path_).status().st_blocks * 512, 1 << 20);
}

TEST_F(PoolFiles, ADiscardZeroesJustItsRangeAndGivesTheSpaceBack) {
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    PoolSpec spec = kSpec;
    spec.backend = backend;
    spec.stripe_bytes = 1 << 23;
    create(spec, true);
    const auto pool = open();
    const auto fabric = pool->attach(0, 1);
    const auto blocks = [&] { return Medium(path_).status().st_blocks; };
    const auto empty = blocks();
    std::vector<std::byte> bytes = pattern(3 << 20, 1);
    fabric->store(1 << 20, bytes);
    fabric->flush(1 << 20, bytes.size());
    fabric->complete();
    const auto full = blocks();

    fabric->discard((1 << 20) + kLineBytes, bytes.size() - 2 * kLineBytes);
    fabric->complete();
    EXPECT_LT(blocks() - empty, (full - empty) / 10);
    std::fill(bytes.begin() + kLineBytes, bytes.end() - kLineBytes, std::byte{0});
    std::vector<std::byte> found(bytes.size());
    const auto observer = pool->observe();
    for (Fabric* reader : {fabric.get(), observer.get()}) {
      reader->load(1 << 20, found);
      EXPECT_TRUE(found == bytes);
    }
  }
}

TEST_F(PoolFiles, AForkedChildCanWriteNothingThroughInheritedFabrics) {
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    PoolSpec spec = kSpec;
    spec.backend = backend;
    create(spec, true);
    const auto pool = open();
    std::array fabrics{pool->attach(0, 1), pool->administer()};
    write_word(*fabrics[0], 0, 1);
    Child child([&] {
      for (auto& fabric : fabrics) {
        if (!attempt([&] { write_word(*fabric, 0, 2); }).is(Errc::forked)) return 1;
        fabric.reset();
      }
      return 0;
    });
    EXPECT_EQ(child.wait(), 0);
    EXPECT_EQ(read_word(*fabrics[0], 0), 1);
  }
}

// Gives the calling process a small disk of its own on `folder`.
bool mount_small_disk(const std::string& folder) {
  const std::string users = text("0 ", getuid(), " 1");
  const std::string groups = text("0 ", getgid(), " 1");
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/uid_map") << users;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/gid_map") << groups;
  return mount("small", folder.c_str(), "tmpfs", 0, "size=2m") == 0;
}

// Fills the disk through a guard, frees some, and carries on. A read of a `blank` part needs no page.
int fill_the_disk(const std::string& region, Backend backend, bool blank) {
  const std::string ballast = region + ".ballast";
  std::ofstream(ballast) << std::string(1 << 19, 'x');
  FormatOptions options = small_table();
  options.backend = backend;
  Table::format(region, options).value();
  Guard guard = Table::open(region)->domain("rows", 1 << 24)->lock().value();
  const auto row = pattern(10'000, 0);
  if (!blank) guard.write((1 << 24) - row.size(), row).value();
  std::uint64_t offset = 0;
  Result<> written;
  while ((written = guard.write(offset, row))) offset += row.size();
  if (!written.is(Errc::no_space)) return 1;
  std::vector<std::byte> found = row;
  if (!guard.read(1 << 23, found) || found != std::vector<std::byte>(row.size())) return 2;
  if (!Table::format(region + ".second", options).is(Errc::no_space)) return 3;
  fs::remove(ballast);
  guard.write(offset, row).value();
  guard.read(offset - row.size(), found).value();
  return found == row ? 0 : 4;
}

#ifdef __SANITIZE_THREAD__
constexpr auto kNoMount = "the sanitizer's own thread rules out a user namespace";
#else
constexpr auto kNoMount = "this system allows no private mount to fill";
#endif

TEST_F(PoolFiles, AFullDiskIsAnErrorAndNeverASignal) {
  constexpr int kCannotMount = 77;
  for (const Backend backend : {Backend::shim, Backend::direct}) {
    for (const bool blank : {false, true}) {
      Child child([&] {
        return mount_small_disk(folder_.path()) ? fill_the_disk(path_, backend, blank) : kCannotMount;
      });
      if (child.wait() == kCannotMount) GTEST_SKIP() << kNoMount;
      EXPECT_EQ(child.wait(), 0);
    }
  }
}

TEST_F(PoolFiles, APageThatAnotherPeerGaveBackIsAskedForAgain) {
  constexpr int kCannotMount = 77;
  Child child([&] {
    signal(SIGBUS, SIG_DFL);
    if (!mount_small_disk(folder_.path())) return kCannotMount;
    create();
    const auto pools = {open(), open()};
    const auto writer = pools.begin()[0]->attach(0, 1);
    const auto eraser = pools.begin()[1]->attach(1, 1);
    const Address page = kSpec.stripe_bytes - 4096;
    write_word(*writer, page, 1);
    eraser->discard(page, 4096);
    std::ofstream(path_ + ".ballast") << std::string(4 << 20, 'x');
    return attempt([&] { write_word(*writer, page, 1); }).is(Errc::no_space) ? 0 : 1;
  });
  if (child.wait() == kCannotMount) GTEST_SKIP() << kNoMount;
  EXPECT_EQ(child.wait(), 0);
}

TEST_F(PoolFiles, ADaxDevicesSizeAndAlignmentComeFromSysfs) {
  std::ofstream(folder_.file("size")) << "2199023255552\n";
  std::ofstream(folder_.file("align")) << "2097152\n";
  EXPECT_EQ(read_dax_geometry(folder_.path()).size, 0);
  fs::create_symlink("../../bus/dax", folder_.file("subsystem"));
  EXPECT_THAT(read_dax_geometry(folder_.path()), testing::FieldsAre(std::uint64_t{1} << 41, 2 << 20));
}

}  // namespace
}  // namespace fablock::test
