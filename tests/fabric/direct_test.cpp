// What only the direct back end does: seats by host, fences, and the self-test. Hosts here are names.
#include <gtest/gtest-spi.h>

#include <fstream>
#include <future>

#include "fabric/direct/host_board.hpp"
#include "fabric/direct/self_test.hpp"
#include "fabric/file/pool_file.hpp"
#include "fabric/rseq/sequence.hpp"
#include "membership/lives.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"
#include "tests/fabric/pool_in_file.hpp"
#include "tests/support/locale.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

constexpr Seat kWestSeat = 8;
constexpr Revocation kSilent{1, kNoSeat, Cause::silent};

PoolSpec direct_spec() {
  PoolSpec spec = kSpec;
  spec.backend = Backend::direct;
  return spec;
}

class Direct : public PoolInFile {
 protected:
  void SetUp() override { create(direct_spec(), false, {"east", "west"}); }

  // A process on the west host that has attached and written.
  std::unique_ptr<Child> start_western_peer(Seat seat = kWestSeat) {
    const Shared<std::atomic<bool>> ready;
    auto child = std::make_unique<Child>([&] {
      const auto pool = open({.host = "west"});
      const auto fabric = pool->attach(seat, 1);
      write_word(*fabric, 0, 1);
      *ready = true;
      wait_to_be_killed();
      return 0;
    });
    EXPECT_TRUE(eventually([&] { return ready->load(); }));
    return child;
  }

  static void revoke(Pool& pool, Seat seat) { revoke_fully(system_platform(), pool, seat, kSilent); }
};

TEST_F(Direct, AHostSitsOnlyInItsOwnSeats) {
  const auto east = open({.host = "east"});
  for (Seat seat = 0; seat < kSpec.seats; ++seat)
    EXPECT_EQ(east->attach(seat, 1) != nullptr, seat < kWestSeat);
  const auto stranger = open({.host = "north"});
  EXPECT_THAT(attempt([&] { stranger->attach(0, 1); }), FailsWith(Errc::invalid_argument, "north"));
  EXPECT_EQ(stranger->revoked_through(0), 0);
}

TEST_F(Direct, ABadListOfHostsIsRefusedBeforeAnythingIsLost) {
  const auto refusal = [&](const PoolSpec& spec, const std::vector<std::string>& hosts) {
    return attempt([&] { create(spec, true, hosts); });
  };
  EXPECT_THAT(refusal(direct_spec(), {"a", "a"}), FailsWith(Errc::invalid_argument, "twice"));
  EXPECT_THAT(refusal(direct_spec(), {"a", ""}), FailsWith(Errc::invalid_argument, "characters"));
  EXPECT_THAT(refusal(direct_spec(), std::vector<std::string>(17)),
              FailsWith(Errc::invalid_argument, "at most 16"));
  EXPECT_THAT(refusal(kSpec, {"a"}), FailsWith(Errc::invalid_argument, "direct"));
  EXPECT_EQ(open()->spec().backend, Backend::direct);
}

TEST_F(Direct, TheLatchPicksOneOfManyJoiners) {
  const auto pool = open({.host = "east"});
  for (Seat seat = 0; seat < kWestSeat; ++seat) {
    std::vector<std::unique_ptr<Fabric>> fabrics(4);
    std::vector<std::jthread> joiners;
    joiners.reserve(fabrics.size());
    for (auto& fabric : fabrics) joiners.emplace_back([&] { fabric = pool->attach(seat, 1); });
    joiners.clear();
    EXPECT_EQ(std::count(fabrics.begin(), fabrics.end(), nullptr), 3);
  }
}

TEST_F(Direct, AJoinerThatDiedUnseenDoesNotKeepItsSeat) {
  start_western_peer()->kill();
  const auto west = open({.host = "west"});
  EXPECT_EQ(west->attach(kWestSeat, 1), nullptr);
  EXPECT_NE(west->attach(kWestSeat, 2), nullptr);
}

TEST_F(Direct, RevokingFromTheSameHostEndsTheProcessFirst) {
  const auto victim = start_western_peer();
  victim->pause();
  revoke(*open({.host = "west"}), kWestSeat);
  // It can never run again, though the kernel may still be freeing its memory.
  ASSERT_TRUE(detail::read_stat(victim->pid()).value().exiting);
  EXPECT_EQ(victim->wait(), 128 + SIGKILL);
}

TEST_F(Direct, AnyHostRevokesAPausedRepairLifeAndSparesItsProcess) {
  const Shared<std::atomic<int>> stage;
  Child repairer([&] {
    const auto pool = open({.host = "west"});
    const auto own = pool->attach(kWestSeat, detail::kLifeStep);
    const auto repair = pool->attach(kWestSeat, 1);
    write_word(*repair, 0, 1);
    *stage = 1;
    if (!eventually([&] { return *stage == 2; })) return 1;
    const Result<> late = attempt([&] {
      write_word(*repair, 0, 2);
      repair->complete();
    });
    return late.is(Errc::revoked) && read_word(*own, 0) == 1 ? 0 : 2;
  });
  ASSERT_TRUE(eventually([&] { return *stage == 1; }));
  repairer.pause();
  const auto east = open({.host = "east"});
  east->revoke(kWestSeat, kSilent);
  EXPECT_EQ(east->revoked_through(kWestSeat), 1);
  *stage = 2;
  repairer.resume();
  EXPECT_EQ(repairer.wait(), 0);
}

// A repairer on the west host stops within a store, and the east asks to revoke its repair life.
class PausedInAStore : public Direct {
 protected:
  static constexpr Address kWord = 1 << 16;

  // `repair` is given the pool, and the fabrics of the peer's own life and of its repair life.
  void start(const std::function<int(FilePool&, Fabric&, Fabric&)>& repair) {
    repairer.emplace([&] {
      const auto pool = open({.host = "west"});
      const auto own = pool->attach(kWestSeat, detail::kLifeStep);
      return repair(static_cast<FilePool&>(*pool), *own, *pool->attach(kWestSeat, 1));
    });
    ASSERT_TRUE(eventually([&] { return *stage == kStalled; }));
    east = open({.host = "east"});
    east->revoke(kWestSeat, kSilent);
  }

  // The very instruction that stores faults, after every check. The handler waits to be let go.
  void start_and_fault_in_a_store() {
    start([&](FilePool& pool, Fabric& own, Fabric& repair) {
      write_word(repair, kWord, 1);
      static std::byte* const page = pool.file().reserved(kWord);
      static std::atomic<Stage>& shared_stage = *stage;
      signal(SIGSEGV, [](int) {
        for (shared_stage = kStalled; shared_stage != kLetGo;) continue;
        mprotect(page, getpagesize(), PROT_READ | PROT_WRITE);
      });
      mprotect(page, getpagesize(), PROT_READ);
      const Result<> late = attempt([&] {
        write_word(repair, kWord, 2);
        repair.complete();
      });
      own.complete();
      return late.is(Errc::revoked) && read_word(own, kWord) == 1 ? 0 : 1;
    });
  }

  // Gives the life that a neighbour has revoked.
  Life let_a_neighbour_act() {
    const auto west = open({.host = "west"});
    const auto neighbour = west->attach(kWestSeat + 1, detail::kLifeStep);
    EXPECT_TRUE(eventually([&] { return east->revoked_through(kWestSeat) != 0; }));
    return east->revoked_through(kWestSeat);
  }

  enum Stage { kStarting, kStalled, kLetGo };
  const Shared<std::atomic<Stage>> stage;
  std::optional<Child> repairer;
  std::shared_ptr<Pool> east;
};

TEST_F(PausedInAStore, IsEndedByANeighbour) {
  start([&](FilePool& pool, Fabric& /*own*/, Fabric& /*repair*/) {
    const HostBoard board(pool.file(), "west");
    const OpenStores::Note note(board.open_stores(kWestSeat), 0, OpenStores::kNoSequence);
    *stage = kStalled;
    wait_to_be_killed();
    return 0;
  });
  repairer->pause();
  EXPECT_EQ(east->revoked_through(kWestSeat), 0);
  ASSERT_EQ(let_a_neighbour_act(), detail::kLifeStep);
  EXPECT_EQ(repairer->wait(), 128 + SIGKILL);
}

TEST_F(PausedInAStore, ShortPauseKillsLongLeaseLeader) {
  if (!has_sequences()) GTEST_SKIP() << "needs restartable sequences";
  start_and_fault_in_a_store();
  repairer->pause();
  EXPECT_EQ(let_a_neighbour_act(), 1);
  *stage = kLetGo;
  repairer->resume();
  EXPECT_EQ(repairer->wait(), 0);
}

// It has no wait channel, so only a visit shows that it has lost its processor.
TEST_F(PausedInAStore, IsStoppedThoughItsThreadRunsOn) {
  if (!has_sequences()) GTEST_SKIP() << "needs restartable sequences";
  start_and_fault_in_a_store();
  EXPECT_EQ(let_a_neighbour_act(), 1);
  *stage = kLetGo;
  EXPECT_EQ(repairer->wait(), 0);
}

// A known issue: no other host can tell a stopped thread from a slow one.
TEST_F(PausedInAStore, DirectPausedRepairerHoldsDomain) {
  start([&](FilePool& pool, Fabric& /*own*/, Fabric& /*repair*/) {
    const HostBoard board(pool.file(), "west");
    const OpenStores::Note note(board.open_stores(kWestSeat), 0, gettid());
    *stage = kStalled;
    wait_to_be_killed();
    return 0;
  });
  repairer->pause();
  east->revoke(kWestSeat, kSilent);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(east->revoked_through(kWestSeat), 1), "revoked_through");
}

TEST_F(Direct, OverwritingShutsOutTheOldPeersOfEveryHost) {
  const std::string here = system_platform().host_name();
  create(direct_spec(), true, {here, "west"});
  const auto victim = start_western_peer();
  const auto pool = open();
  const auto fabric = pool->attach(0, 1);
  create(kSpec, true);
  EXPECT_THAT(attempt([&] { fabric->complete(); }), FailsWith(Errc::revoked));
  // The format waits only so long for another host's answer.
  EXPECT_TRUE(eventually([&] { return pool->revoked_through(kWestSeat) == ~Life{0}; }));
  EXPECT_EQ(open()->spec().backend, Backend::shim);
}

// A crowded machine can only make the wait longer.
TEST_F(Direct, OverwritingWaitsASecondForAHostThatDoesNotAnswer) {
  create(direct_spec(), true, {system_platform().host_name(), "west"});
  const auto victim = start_western_peer();
  victim->pause();
  const detail::Time began = system_platform().now();
  create(kSpec, true);
  EXPECT_GE(system_platform().now() - began, std::chrono::seconds(1));
  EXPECT_EQ(open()->spec().backend, Backend::shim);
}

TEST_F(Direct, AHostAnswersEvenOnceItHasFoundItsFileGone) {
  const auto west = open({.host = "west"});
  const auto fabric = west->attach(kWestSeat, 1);
  const auto east = open({.host = "east"});
  std::filesystem::remove(path_);
  ASSERT_TRUE(eventually([&] { return !attempt([&] { fabric->complete(); }); }));
  east->revoke(kWestSeat, kSilent);
  EXPECT_TRUE(eventually([&] { return east->revoked_through(kWestSeat) == 1; }));
}

TEST_F(Direct, AFileIsOverwrittenEvenIfAnOldPeerCannotBeFenced) {
  create(direct_spec(), true, {system_platform().host_name(), "west"});
  start_western_peer()->kill();
  const auto old_pool = open();
  create(kSpec, true);
  EXPECT_EQ(old_pool->revoked_through(kWestSeat), 0);
  EXPECT_EQ(open()->spec().backend, Backend::shim);
}

TEST_F(Direct, NothingDoneToACopyKillsAPeerOfTheOriginal) {
  create(direct_spec(), true, {system_platform().host_name(), "west"});
  const auto peer = start_western_peer();
  const std::string copy = folder_.file("copy");
  std::filesystem::copy_file(path_, copy);
  const auto west = open_pool(copy, {.host = "west"});
  EXPECT_THAT(attempt([&] { west->attach(kWestSeat + 1, 1); }), FailsWith(Errc::bad_region, "restore"));
  EXPECT_THAT(attempt([&] { west->revoke(kWestSeat, kSilent); }), FailsWith(Errc::bad_region, "restore"));
  west->revoke(kWestSeat, {kRetiredLife, kNoSeat, Cause::reformatted});
  peer->send(SIGTERM);
  EXPECT_EQ(peer->wait(), 128 + SIGTERM);
}

TEST(DirectProcess, HasExitedOnceItsNumberHasGoneToAThread) {
  ProcessName earlier = this_process();
  --earlier.started;
  std::jthread([&] {
    earlier.number = gettid();
    EXPECT_EQ(fate_of(earlier), ProcessFate::exited);
  }).join();
}

TEST(DirectProcess, IsNeverJudgedByTheStartTimeThatAnotherTimeNamespaceShows) {
  ProcessName shifted = this_process();
  shifted.started += 100;
  ++shifted.clock;
  EXPECT_EQ(fate_of(shifted), ProcessFate::out_of_reach);
}

TEST_F(Direct, AProcessThatCouldNotFenceItsNeighbourIsRefused) {
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  open({.host = "east"})->attach(1, 1);
  for (const auto field : {&ProcessName::machine, &ProcessName::boot, &ProcessName::kernel}) {
    ProcessName stranger = this_process();
    ++(stranger.*field);
    stranger.boot += field == &ProcessName::machine ? 1 : 0;
    HostBoard(file, "west").occupy(kWestSeat, 1, stranger);
    const auto west = open({.host = "west"});
    EXPECT_THAT(attempt([&] { west->attach(kWestSeat + 1, 1); }),
                FailsWith(Errc::invalid_argument, "name of its own"));
    west->revoke(kWestSeat, kSilent);
    EXPECT_EQ(west->revoked_through(kWestSeat), 0);
  }
}

TEST_F(Direct, DamageToASeatsProcessIsNeverTakenForItsExit) {
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  const auto words = file.control<std::uint64_t>(0, 1024);
  const std::vector<std::uint64_t> before(words.begin(), words.end());
  const HostBoard board(file, "east");
  board.occupy(0, 1, this_process());
  const std::size_t first = std::ranges::mismatch(words, before).in1 - words.begin();
  for (std::uint64_t& word : words.subspan(first, 8)) {
    const std::uint64_t sound = word;
    for (int bit = 0; bit <= 64; ++bit) {
      word = bit == 64 ? 0 : sound ^ std::uint64_t{1} << bit;
      EXPECT_THAT(attempt([&] { board.occupant(0); }), FailsWith(Errc::corrupt));
    }
    word = sound;
  }
}

TEST_F(Direct, ADamagedRevocationIsReplacedOnlyOnceItsPeerIsFenced) {
  const auto peer = start_western_peer();
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  const auto words = file.control<RevocationWord>(0, 1024);
  const RevocationWord* const eastern_requests = &HostBoard(file, "east").request_here(0);
  const std::size_t request = eastern_requests - words.data() + kWestSeat;
  peer->pause();
  words[request] ^= 1;
  words[request + kSpec.seats] ^= 1;  // The completion.

  const auto east = open({.host = "east"});
  east->revoke(kWestSeat, kSilent);
  EXPECT_THAT(attempt([&] { east->revoked_through(kWestSeat); }), FailsWith(Errc::corrupt));
  peer->kill();
  const auto west = open({.host = "west"});
  const auto neighbour = west->attach(kWestSeat + 1, 1);
  ASSERT_TRUE(eventually([&] {
    east->revoke(kWestSeat, kSilent);
    return bool(attempt([&] { east->revoked_through(kWestSeat); }));
  }));
  const Life revoked = east->revoked_through(kWestSeat);
  EXPECT_GE(revoked, past_lost_lives(0).life);
  EXPECT_EQ(west->attach(kWestSeat, 2), nullptr);
  EXPECT_NE(west->attach(kWestSeat, revoked + 1), nullptr);
}

// The victim's source runs into a page that it may not read, so it dies in the middle of a store.
TEST_F(Direct, AStoreThatIsCutShortStaysNotedForTheRevokerToFlush) {
  constexpr std::size_t kPage = 4096;
  Child victim([&] {
    signal(SIGSEGV, [](int) { raise(SIGKILL); });
    auto* source =
        static_cast<std::byte*>(mmap(nullptr, 2 * kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    mprotect(source + kPage, kPage, PROT_NONE);
    const auto pool = open({.host = "west"});
    const auto fabric = pool->attach(kWestSeat, 1);
    write_word(*fabric, 0, 1);
    fabric->store(kPage, {source, 2 * kPage});
    return 0;
  });
  ASSERT_EQ(victim.wait(), 128 + SIGKILL);
  const PoolFile file(Medium(path_), read_label(Medium(path_)));
  EXPECT_THAT(HostBoard(file, "west").open_stores(kWestSeat).noted(),
              testing::ElementsAre(testing::FieldsAre(kPage, 3 * kPage)));
  revoke(*open({.host = "west"}), kWestSeat);
}

// Seven threads fault in the middle of a store, and stay there. An eighth may not take the last note.
TEST_F(Direct, DirectWritersStarveHeartbeat) {
  Child peer([&] {
    constexpr int kWriters = 8;
    static std::atomic<int> stuck = 0;
    signal(SIGSEGV, [](int) {
      for (++stuck;;) pause();
    });
    const auto* source =
        static_cast<std::byte*>(mmap(nullptr, kLineBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const auto pool = open({.host = "west"});
    const auto fabric = pool->attach(kWestSeat, 1);
    for (int writer = 0; writer < kWriters; ++writer)
      std::thread([&] { fabric->store(0, {source, kLineBytes}); }).detach();
    if (!eventually([&] { return stuck >= kWriters - 1; })) _exit(1);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (stuck == kWriters) _exit(2);
    fabric->expedite();
    write_word(*fabric, kLineBytes, 1);
    _exit(0);
    return 0;
  });
  EXPECT_EQ(peer.wait(), 0);
}

TEST_F(Direct, AFenceCountsThoughTheProgramThrowsAwayItsChildrensStatuses) {
  start_western_peer()->kill();
  Child survivor([&] {
    signal(SIGCHLD, SIG_IGN);
    const auto east = open({.host = "east", .fence_command = "true"});
    return eventually([&] {
      east->revoke(kWestSeat, kSilent);
      return east->revoked_through(kWestSeat) == 1;
    })
               ? 0
               : 1;
  });
  EXPECT_EQ(survivor.wait(), 0);
}

TEST_F(Direct, APeerJoinsWhateverTheLocale) {
  const GroupedDigits locale;
  EXPECT_NE(open({.host = "east"})->attach(0, 1), nullptr);
}

TEST_F(Direct, ALeaverIsNeverKilled) {
  const auto leaver = start_western_peer();
  leaver->pause();
  const auto west = open({.host = "west"});
  west->revoke(kWestSeat, {1, kWestSeat, Cause::left});
  EXPECT_EQ(west->revoked_through(kWestSeat), 0);
  leaver->resume();
  EXPECT_TRUE(eventually([&] { return west->revoked_through(kWestSeat) == 1; }));
  leaver->send(SIGTERM);
  EXPECT_EQ(leaver->wait(), 128 + SIGTERM);
}

TEST_F(Direct, APeerOnTheVictimsHostCarriesOutAnotherHostsRequest) {
  const auto victim = start_western_peer();
  const auto neighbour = start_western_peer(kWestSeat + 1);
  victim->pause();
  const auto east = open({.host = "east"});
  revoke(*east, kWestSeat);
  EXPECT_EQ(victim->wait(), 128 + SIGKILL);
  EXPECT_EQ(east->revoked_through(kWestSeat + 1), 0);
}

TEST_F(Direct, AFailingFenceCommandConfirmsNothingAndSaysSo) {
  start_western_peer()->kill();
  const auto east = open({.host = "east", .fence_command = "exit 3"});
  EXPECT_TRUE(eventually([&] {
    east->revoke(kWestSeat, kSilent);
    return east->revocation_obstacle(kWestSeat).ends_with("exited with status 3");
  }));
  EXPECT_EQ(east->revoked_through(kWestSeat), 0);
}

TEST_F(Direct, OneConfirmedFenceEndsEveryLifeOnTheHost) {
  start_western_peer()->kill();
  start_western_peer(kWestSeat + 1)->kill();
  const std::string log = folder_.file("fenced");
  const auto east =
      open({.host = "east", .fence_command = text("echo \"$FABLOCK_FENCE_HOST\" >> '", log, "'")});
  revoke(*east, kWestSeat);
  revoke(*east, kWestSeat + 1);
  EXPECT_EQ(text(std::ifstream(log).rdbuf()), "west\n");
  EXPECT_EQ(east->revoked_through(kWestSeat + 2), 0);
}

TEST_F(Direct, WithNoConfirmedFenceTheDomainStaysLockedAndTheReasonIsKnown) {
  FormatOptions options = small_table();
  options.backend = Backend::direct;
  options.hosts = {"east", "west"};
  std::filesystem::remove(path_);
  Table::format(path_, options).value();
  const Shared<std::atomic<Seat>> seat;
  Child holder([&] {
    const Table table = Table::open(path_, {.host = "west"}).value();
    const Guard guard = table.domain("a")->lock().value();
    *seat = table.identity().seat;
    wait_to_be_killed();
    return 0;
  });
  ASSERT_TRUE(eventually([&] { return *seat != 0; }));
  const Domain domain = Table::open(path_, {.host = "east"})->domain("a").value();
  holder.kill();
  const Revocation silent{kLifeStep, kNoSeat, Cause::silent};
  open({.host = "east"})->revoke(*seat, silent);

  EXPECT_THAT(domain.lock(200ms), FailsWith(Errc::timeout));
  EXPECT_THAT(open({.host = "north"})->revocation_obstacle(*seat),
              HasSubstr(text("process ", holder.pid(), " on host west")));
  revoke_fully(system_platform(), *open({.host = "east", .fence_command = "true"}), *seat, silent);
  EXPECT_TRUE(domain.lock(60s)->dirty());
}

// Both sides' reports.
std::array<SelfTestReport, 2> run_sides(const std::function<SelfTestReport(SelfTestOptions)>& side) {
  auto second = std::async(std::launch::async, side, SelfTestOptions{.first = false, .rounds = 1});
  return {side({.first = true, .rounds = 300}), second.get()};
}

TEST_F(Direct, TheSelfTestPassesOnOneMachineAndSaysThatItIsCoherent) {
  for (int run = 0; run < 2; ++run) {
    for (const auto& report : run_sides([&](const auto& options) { return self_test(path_, options); })) {
      EXPECT_TRUE(report.passed());
      EXPECT_TRUE(report.coherent);
      EXPECT_EQ(report.checks.at(3).trials, 300);
    }
  }
}

TEST_F(Direct, TheSelfTestGivesUpWhenItIsAlone) {
  EXPECT_THAT(attempt([&] { self_test(path_, {.patience = 20ms}); }), FailsWith(Errc::timeout, "other host"));
}

// Breaks one assumption of the fabric beneath it.
class FaultyFabric : public Fabric {
 public:
  enum Fault { kNone, kLateWrites, kEarlyReads, kTornWords, kCleanWriteBack };

  FaultyFabric(std::unique_ptr<Fabric> sound, Fault fault) : sound_(std::move(sound)), fault_(fault) {}

  void load(Address address, std::span<std::byte> into) override {
    sound_->load(address, into);
    if (fault_ == kTornWords && into[0] == into[8] && into[0] == into[63] && into[0] != std::byte{0})
      into[0] = {};
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    stored_ = address;
    sound_->store(address, bytes);
  }
  void flush(Address address, std::size_t size) override {
    if (fault_ == kCleanWriteBack && address != stored_)
      store_line(*sound_, address, load_line(*sound_, address));
    // Only the last line of the self-test's data is held back, so that the two sides can still talk.
    if (fault_ != kLateWrites || address % (kSelfTestBytes / 2) != 12 * kLineBytes)
      sound_->flush(address, size);
  }
  void invalidate(Address address, std::size_t size) override {
    const bool flag_after_flag = address % (kSelfTestBytes / 2) == 3 * kLineBytes &&
                                 std::exchange(stored_, 0) == (address ^ kSelfTestBytes / 2);
    if (fault_ != kEarlyReads || !flag_after_flag) sound_->invalidate(address, size);
  }
  void fence() override { sound_->fence(); }
  void complete() override { sound_->complete(); }

 private:
  std::unique_ptr<Fabric> sound_;
  Fault fault_;
  Address stored_ = 0;
};

using SelfTest = PoolInFile;

TEST_F(SelfTest, PassesOverTheShimAndCatchesEachBrokenAssumption) {
  create();
  const auto pool = open();
  for (int fault = FaultyFabric::kNone; fault <= FaultyFabric::kCleanWriteBack; ++fault) {
    const auto reports = run_sides([&](const SelfTestOptions& options) {
      FaultyFabric fabric(pool->attach(options.first ? 0 : 1, 1), static_cast<FaultyFabric::Fault>(fault));
      return self_test(fabric, options);
    });
    for (const SelfTestReport& report : reports) {
      EXPECT_FALSE(report.coherent);
      for (int check = 0; check < std::ssize(report.checks); ++check) {
        EXPECT_EQ(report.checks[check].violations != 0, check + 1 == fault) << report.checks[check].name;
      }
    }
  }
}

}  // namespace
}  // namespace fablock::test
