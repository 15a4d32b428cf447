// A region's file is used only while it is the original, at its latest, and in its place.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>

#include "platform/system.hpp"
#include "tests/fabric/pool_in_file.hpp"

namespace {
bool flock_locks_bytes = false;
}  // namespace

// It stands in for the C library's.
extern "C" int flock(int descriptor, int operation) noexcept {
  if (!flock_locks_bytes) return static_cast<int>(syscall(SYS_flock, descriptor, operation));
  struct flock all {};
  all.l_type = (operation & LOCK_UN) != 0 ? F_UNLCK : F_WRLCK;
  return fcntl(descriptor, F_OFD_SETLK, &all);
}

namespace fablock::test {
namespace {

namespace fs = std::filesystem;

class FileIdentity : public PoolInFile, public testing::WithParamInterface<Backend> {
 protected:
  void SetUp() override { create(spec()); }

  static PoolSpec spec() {
    PoolSpec spec = kSpec;
    spec.backend = GetParam();
    return spec;
  }

  // A join and a close.
  Result<> visit() const {
    return attempt([&] {
      const auto pool = open();
      const Life life = pool->revoked_through(0) + 1;
      pool->attach(0, life)->complete();
      pool->revoke(0, {life, 0, Cause::left});
    });
  }

  std::string contents() const { return text(std::ifstream(path_).rdbuf()); }
  void write_over(const std::string& bytes) const { std::fstream(path_) << bytes; }
  void restore() const {
    restore_file(path_, {}, [](Pool&) {});
  }

  void expect_stopped_by(const std::function<void()>& blow) const {
    const auto pool = open();
    const auto peer = pool->attach(1, 1);
    const auto reader = pool->observe();
    blow();
    EXPECT_TRUE(eventually([&] { return attempt([&] { peer->complete(); }).is(Errc::revoked); }));
    EXPECT_THAT(attempt([&] { read_word(*reader, 0); }), FailsWith(Errc::bad_region, "replaced"));
    EXPECT_THAT(attempt([&] { pool->attach(2, 1); }), FailsWith(Errc::bad_region, "replaced"));
  }

  const std::string mark_ = path_ + ".fablock-mark";
};

TEST_P(FileIdentity, DeletingTheFileStopsWhoeverHasItOpen) {
  expect_stopped_by([&] { fs::remove(path_); });
}

TEST_P(FileIdentity, SoDoesMovingItAsideForAnother) {
  expect_stopped_by([&] {
    fs::rename(path_, path_ + ".old");
    create(spec());
  });
  EXPECT_TRUE(visit());
}

TEST_P(FileIdentity, SoDoesAnOlderCopyWrittenOverIt) {
  const std::string old = contents();
  visit().value();
  expect_stopped_by([&] { write_over(old); });
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
}

TEST_P(FileIdentity, AnOlderOrUnusedCopyIsRefusedUntilARestore) {
  for (int round = 0; round < 2; ++round) {
    const std::string old = contents();
    visit().value();
    write_over(old);
    for (int tries = 0; tries < 3; ++tries) EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
    restore();
    EXPECT_TRUE(visit());
  }
}

TEST_P(FileIdentity, ACopyMadeWhileAPeerHadItOpenIsOlderOnceThatPeerHasClosed) {
  std::string old;
  {
    const auto pool = open();
    const auto peer = pool->attach(1, 1);
    old = contents();
  }
  write_over(old);
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
}

TEST_P(FileIdentity, ACopyMadeWhileAPeerHasItOpenIsSoonOlderThoughNobodyJoinsOrCloses) {
  const auto pool = open();
  const auto peer = pool->attach(1, 1);
  const Visits& visits = *static_cast<FilePool&>(*pool).file().visits();
  const std::string old = contents();
  const std::uint64_t then = visits.count();
  ASSERT_TRUE(eventually([&] { return peer->complete(), visits.count() > then; }));
  write_over(old);
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
  EXPECT_TRUE(eventually([&] { return attempt([&] { peer->complete(); }).is(Errc::revoked); }));
}

TEST_P(FileIdentity, RecentCopyRepeatsEpochs) {
  const Shared<std::atomic<int>> step;
  Child killed([&] {
    const auto pool = open();
    const auto peer = pool->attach(1, 1);
    std::ofstream(path_ + ".copy") << contents();
    write_word(*peer, kSpec.table_bytes, 7);
    *step = 1;
    wait_to_be_killed();
    return 0;
  });
  ASSERT_TRUE(eventually([&] { return step->load() == 1; }));
  killed.kill();
  write_over(text(std::ifstream(path_ + ".copy").rdbuf()));
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
}

TEST_P(FileIdentity, AWriteToACopyThatLacksTheLastOneIsNotConfirmed) {
  const auto pool = open();
  const auto peer = pool->attach(1, 1);
  const std::string old = contents();
  write_word(*peer, kSpec.table_bytes, 7);
  write_over(old);
  EXPECT_THAT(attempt([&] {
                write_word(*peer, kSpec.table_bytes + kLineBytes, 8);
                peer->complete();
              }),
              FailsWith(Errc::revoked, "replaced"));
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
}

TEST_P(FileIdentity, ThePeersOfAFileThatWasReplacedDoNotAccuseTheNewOne) {
  const auto pool = open();
  const auto late = pool->attach(0, 1);
  fs::rename(path_, path_ + ".old");
  create(spec());
  for (int count = 0; count < 100; ++count) static_cast<FilePool&>(*pool).file().count_write(0);
  EXPECT_TRUE(visit());
  EXPECT_TRUE(visit());
}

TEST_P(FileIdentity, ADamagedOrMissingMarkIsNamedAndARestoreMakesItAgain) {
  visit().value();
  std::fstream(mark_) << "damage";
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, mark_ + " is damaged"));
  restore();
  fs::remove(mark_);
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, mark_ + " is missing"));
  restore();
  EXPECT_TRUE(visit());
  EXPECT_TRUE(fs::exists(mark_));
}

TEST_P(FileIdentity, APeerThatHasWatchedTheFileMakesADeletedMarkAgain) {
  const auto pool = open();
  const auto peer = pool->attach(1, 1);
  fs::remove(mark_);
  ASSERT_TRUE(eventually([&] { return peer->complete(), fs::exists(mark_); }));
  const std::string old = contents();
  write_word(*peer, kSpec.table_bytes, 7);
  EXPECT_TRUE(attempt([&] { static_cast<FilePool&>(*pool).file().require_sound(); }));
  write_over(old);
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "older copy"));
}

TEST_P(FileIdentity, RacingVisitsNeverLookLikeAnOlderCopy) {
  std::vector<std::jthread> visitors;
  for (Seat seat = 0; seat < 4; ++seat) {
    visitors.emplace_back([&, seat] {
      for (Life life = 1; life <= 50; ++life) {
        const auto pool = open();
        EXPECT_NE(pool->attach(seat, life), nullptr);
        pool->revoke(seat, {life, seat, Cause::left});
      }
    });
  }
}

TEST_P(FileIdentity, ASnapshotIsACopyThoughItHasTheOriginalsInode) {
  constexpr std::streamoff kVolumeAt = 96;
  visit().value();
  std::fstream(path_).seekp(kVolumeAt) << "original";
  EXPECT_THAT(visit(), FailsWith(Errc::bad_region, "is a copy"));
}

TEST_P(FileIdentity, TheFileAndItsMarkArePrivateUntilTheOwnerSharesThem) {
  constexpr auto kPrivate = fs::perms::owner_read | fs::perms::owner_write;
  EXPECT_EQ(fs::status(path_).permissions(), kPrivate);
  EXPECT_EQ(fs::status(mark_).permissions(), kPrivate);
  fs::permissions(path_, fs::perms::group_write, fs::perm_options::add);
  visit().value();
  EXPECT_EQ(fs::status(mark_).permissions(), kPrivate | fs::perms::group_write);
}

TEST_P(FileIdentity, AForkedChildDoesNotKeepTheFileInUse) {
  const Shared<std::atomic<bool>> forked;
  auto pool = open();
  pool->administer();
  const Child idle([&] {
    *forked = true;
    wait_to_be_killed();
    return 0;
  });
  ASSERT_TRUE(eventually([&] { return forked->load(); }));
  EXPECT_THAT(attempt([&] { restore(); }), FailsWith(Errc::already_exists, "another process"));
  pool.reset();
  EXPECT_TRUE(attempt([&] { restore(); }));
}

TEST_P(FileIdentity, LockingAllMemoryFirstLeavesItSparse) {
  constexpr int kNotAllowed = 77;
  const TemporaryFolder memory("/dev/shm");
  const std::string path = memory.file("region");
  PoolSpec large = spec();
  large.stripe_bytes = 1 << 28;
  create_pool(path, large, false, [](Pool&) {});
  Child peer([&] {
    if (mlockall(MCL_FUTURE) != 0) return kNotAllowed;
    const auto pool = attempt([&] { return open_pool(path, {}); });
    if (!pool) return kNotAllowed;
    write_word(*(*pool)->attach(0, 1), 0, 1);
    return 0;
  });
  if (peer.wait() == kNotAllowed) GTEST_SKIP() << "this user may not lock so much memory";
  EXPECT_EQ(peer.wait(), 0);
  EXPECT_LT(Medium(path).status().st_blocks * 512, 1 << 20);
}

TEST_P(FileIdentity, ALabelOfVersionOneIsRaisedOnlyOnceTheOldProgramsHaveGone) {
  const Medium old_program(path_);
  Label label = read_label(old_program);
  label.version = 1;
  write_label(old_program, label);
  flock(old_program.descriptor(), LOCK_SH);
  EXPECT_THAT(visit(), FailsWith(Errc::already_exists, "earlier release"));
  EXPECT_EQ(read_label(old_program).version, 1);
  flock(old_program.descriptor(), LOCK_UN);
  EXPECT_TRUE(visit());
  EXPECT_EQ(read_label(old_program).version, kLabelVersion);
}

TEST_P(FileIdentity, OneOfALaterVersionIsRaisedBesideReadersButNotDuringARestore) {
  const Medium old_program(path_);
  Label label = read_label(old_program);
  for (const auto& [version, byte] : {std::pair{2U, kFormat2UseLockByte}, {3U, kUseLockByte}}) {
    label.version = version;
    write_label(old_program, label);
    ASSERT_TRUE(try_lock_byte(old_program.descriptor(), byte, F_WRLCK));
    EXPECT_THAT(visit(), FailsWith(Errc::already_exists, "being restored"));
    EXPECT_EQ(read_label(old_program).version, version);
    ASSERT_TRUE(try_lock_byte(old_program.descriptor(), byte, F_RDLCK));
    EXPECT_TRUE(visit());
    EXPECT_EQ(read_label(old_program).version, kLabelVersion);
    // Its peer may still be there, since no migration has fenced it.
    EXPECT_THAT(attempt([&] { restore_file(path_, {}, [](Pool&) {}); }),
                FailsWith(Errc::already_exists, "open in another process"));
    unlock_byte(old_program.descriptor(), byte);
  }
}

TEST_P(FileIdentity, NothingCollidesWithItselfWhereFlockLocksEveryByte) {
  Child on_nfs([&] {
    flock_locks_bytes = true;
    const Medium medium(path_);
    Label label = read_label(medium);
    label.version = 1;
    write_label(medium, label);
    if (!visit() || read_label(medium).version != kLabelVersion) return 1;
    write_label(medium, label);
    FormatOptions again = small_table();
    again.overwrite = true;
    again.epochs_above = 1;
    return Table::format(path_, again) && Table::open(path_) ? 0 : 2;
  });
  EXPECT_EQ(on_nfs.wait(), 0);
}

// Every word of the control plane that a revocation changes is flipped bit by bit, and zeroed.
TEST_P(FileIdentity, DamageNeverUndoesARevocation) {
  const auto pool = open();
  const auto words = static_cast<FilePool&>(*pool).file().control<RevocationWord>(0, 16'384);
  const auto victim = pool->attach(0, 1);
  const std::vector<std::uint64_t> before(words.begin(), words.end());
  pool->revoke(0, {1, 1, Cause::silent});
  const std::vector<std::uint64_t> after(words.begin(), words.end());
  int changed = 0;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::uint64_t sound = after[index];
    // On `direct` a thread beats the host's pulse meanwhile, which begins with the boot.
    const bool is_pulse = static_cast<std::uint32_t>(sound) == static_cast<std::uint32_t>(this_boot());
    if (sound == before[index] || is_pulse) continue;
    ++changed;
    for (int bit = 0; bit <= 64; ++bit) {
      words[index] = bit == 64 ? 0 : sound ^ std::uint64_t{1} << bit;
      std::ignore = attempt([&] { write_word(*victim, kSpec.table_bytes, 7); });
      EXPECT_EQ(read_word(*pool->observe(), kSpec.table_bytes), 0);
      EXPECT_THAT(attempt([&] { victim->complete(); }), FailsWith(Errc::revoked));
      EXPECT_THAT(attempt([&] {
                    pool->revoked_through(0);
                    pool->revocation_obstacle(0);
                  }),
                  FailsWith(Errc::corrupt, "fablock restore"));
    }
    words[index] = sound;
  }
  EXPECT_EQ(changed, 2);
}

TEST_P(FileIdentity, ARestoreMendsAControlPlaneOfZerosOrOfGarbage) {
  constexpr std::size_t kListOfHostsBytes = 65 * kLineBytes;  // Which nothing can mend.
  for (const char byte : {'\0', 'x'}) {
    visit().value();
    std::fstream(path_).seekp(kControlOffset + kListOfHostsBytes) << std::string(1 << 17, byte);
    EXPECT_THAT(visit(), FailsWith(Errc::corrupt, "damaged"));
    restore();
    EXPECT_TRUE(visit());
  }
}

INSTANTIATE_TEST_SUITE_P(Both, FileIdentity, testing::Values(Backend::shim, Backend::direct),
                         [](const auto& test) { return test.param == Backend::shim ? "shim" : "direct"; });

}  // namespace
}  // namespace fablock::test
