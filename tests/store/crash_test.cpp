// Seeded runs of clients against a server that is killed, loses power and meets failing writes at any step.

#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

namespace word = detail::word;

constexpr std::size_t kAreaBytes = 24 * kPageBytes + 1000;
constexpr unsigned kClients = 4;

// The draws are in a fixed order, so that a seed means the same in every build.
std::uint64_t draw_below(std::mt19937_64& chance, unsigned one_in, std::uint64_t seldom,
                         std::uint64_t mostly) {
  const std::uint64_t number = chance();
  return number % (chance() % one_in == 0 ? seldom : mostly);
}

// A client has addresses of its own, though it shares pages, so it knows what each of its reads must give.
class Client {
 public:
  Client(Rig& rig, std::mt19937_64& chance, unsigned seat) : rig_(rig), chance_(chance), seat_(seat) {
    const std::array<Address, kClients> starts{kTable + 3000, kTable + 3000 + kAreaBytes,
                                               kTable + (2 << 20) - kAreaBytes / 2,
                                               kTable + (1 << 30) - kAreaBytes / 3};
    start_ = starts[seat];
    memory_ = rig.read(start_, kAreaBytes).body;
  }

  // Sends again all that was not answered.
  void connect() {
    connection_ = rig_.attach(identity(Role::peer, seat_));
    welcomed_ = false;
    for (const Sent& sent : unanswered_) rig_.network().say(connection_, sent.request);
  }
  void reconnect() {
    if (chance_() % 2 == 0) rig_.network().hang_up(connection_);
    connect();
  }

  void send_run() {
    if (unanswered_.size() >= 4) return;
    std::deque<Bytes> written;
    std::vector<Access> accesses;
    Bytes expected;
    for (std::uint64_t count = 1 + chance_() % 5; count > 0; --count) {
      const auto size = static_cast<std::uint32_t>(1 + draw_below(chance_, 4, 5 * kPageBytes, 200));
      const std::size_t offset = chance_() % (kAreaBytes - size);
      const std::span part = std::span(memory_).subspan(offset, size);
      const std::uint64_t choice = chance_() % 6;
      if (choice < 2) {
        word::put_bytes(expected, part);
        accesses.push_back({Operation::pinned_read, start_ + offset, size});
      } else if (choice == 2 && !kSpec.is_table(start_ + offset)) {
        std::ranges::fill(part, std::byte{0});
        accesses.push_back({Operation::discard, start_ + offset, size});
      } else {
        accesses.push_back(writing(start_ + offset, written.emplace_back(filled(size, 1 + chance_() % 255))));
        std::ranges::copy(written.back(), part.begin());
      }
    }
    ++number_;
    unanswered_.push_back({run(number_, accesses, number_ - 1 - unanswered_.size()), expected});
    rig_.network().say(connection_, unanswered_.back().request);
  }

  void take_replies() {
    for (const Reply& reply : std::exchange(rig_.network().line(connection_).replies, {})) {
      if (reply.text().find("its disk has failed") != std::string::npos || reply.status == Status::redirect)
        return rig_.network().hang_up(connection_);
      ASSERT_THAT(reply, IsOk());
      if (!std::exchange(welcomed_, true)) continue;
      ASSERT_TRUE(reply.body == unanswered_.at(0).expected) << "seat " << seat_;
      unanswered_.pop_front();
    }
  }

  void expect_all_done() {
    take_replies();
    EXPECT_TRUE(unanswered_.empty());
    const Reply found = rig_.read(start_, kAreaBytes);
    EXPECT_TRUE(found.body == memory_) << "seat " << seat_ << ": " << found.text();
  }

 private:
  struct Sent {
    Bytes request, expected;
  };

  Rig& rig_;
  std::mt19937_64& chance_;
  const unsigned seat_;
  Address start_;
  Bytes memory_;
  ConnectionId connection_ = 0;
  bool welcomed_ = false;
  std::uint64_t number_ = 0;
  std::deque<Sent> unanswered_;
};

class Search {
 public:
  Search(std::uint64_t seed, bool memory, bool log_grows = false) : rig_(seed), chance_(seed) {
    rig_.options.log_grows = log_grows;
    if (log_grows) rig_.disk.set_capacity(80 << 20);  // The log can then double once.
    rig_.options.memory = memory;
    rig_.marked = seed % 2 == 0;
    // A small cache makes checkpoints and evictions common.
    rig_.options.cache_bytes = (seed % 4 == 3 ? 4000 : 8 + chance_() % 80) * kPageBytes;
    rig_.restart();
    for (unsigned seat = 0; seat < kClients; ++seat) clients_.emplace_back(rig_, chance_, seat).connect();
  }

  void run() {
    for (int round = 0; round < 12 && !testing::Test::HasFailure(); ++round) {
      rig_.disk.fail_after(draw_below(chance_, 3, 600, 60));
      for (int steps = 0; !rig_.disk.failing() && !testing::Test::HasFailure(); ++steps) {
        ASSERT_LT(steps, 1000000) << "it makes no progress: " << rig_.read(kData, 8).text();
        step();
      }
      for (std::uint64_t count = chance_() % 60; count > 0; --count) step();
      do {
        crash();
        if (chance_() % 3 == 0) rig_.disk.fail_after(chance_() % 12);
      } while (!detail::attempt([this] { rig_.restart(); }) || rig_.disk.failing());
      rig_.disk.repair();
      for (Client& client : clients_) client.connect();
    }
    rig_.disk.repair();
    rig_.loop().run_until_idle();
    for (Client& client : clients_) client.expect_all_done();
    ASSERT_TRUE(rig_.stop());
    rig_.lose_power();
    rig_.restart();
    for (Client& client : clients_) client.connect();
    for (Client& client : clients_) client.expect_all_done();
  }

 private:
  void step() {
    Client& client = clients_[chance_() % kClients];
    const std::uint64_t choice = chance_() % 100;
    if (choice < 25) client.send_run();
    if (choice >= 25 && choice < 60) rig_.loop().run_step();
    if (choice >= 60 && choice < 72) rig_.loop().run_job(Worker::log);
    if (choice >= 72 && choice < 75) rig_.loop().run_job(Worker::checkpoint);
    if (choice == 75) rig_.loop().advance(300ms);
    if (choice == 76) client.reconnect();
    if (choice > 76) client.take_replies();
  }

  void crash() {
    rig_.options.memory || chance_() % 2 == 0 ? rig_.kill() : rig_.lose_power();
    rig_.disk.repair();
  }

  Rig rig_;
  std::mt19937_64 chance_;
  std::deque<Client> clients_;
};

class Crashes : public testing::TestWithParam<bool> {};

TEST_P(Crashes, LoseNoRunRepeatNoneAndChangeNoAnswer) {
  const char* const asked = std::getenv("FABLOCK_SEEDS");
  for (std::uint64_t seed = 1; seed <= (asked != nullptr ? std::stoul(asked) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    Search(seed, GetParam()).run();
  }
}

TEST_P(Crashes, LoseNothingWhileTheLogGrows) {
  for (std::uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    Search(seed, GetParam(), /*log_grows=*/true).run();
  }
}

INSTANTIATE_TEST_SUITE_P(OnDiskAndInMemory, Crashes, testing::Bool());

TEST(Checkpoint, ThatIsCutShortAtAnyStepLosesNothing) {
  for (std::uint64_t steps = 0, stopped = 0; stopped == 0; ++steps) {
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
      Rig rig(seed);
      rig.restart();
      rig.write(kData, filled(4 * kPageBytes, 1));
      ASSERT_TRUE(rig.stop());
      rig.restart();
      rig.write(kData + 100, filled(kPageBytes, 2));
      rig.discard(kData + 2 * kPageBytes - 64, kPageBytes + 128);
      rig.write(kData + 2 * kPageBytes + 1000, filled(8, 3));
      rig.revoke(3, 5);
      const Bytes expected = rig.read(kData, 4 * kPageBytes).body;
      rig.disk.fail_after(steps);
      stopped += rig.stop() ? 1 : 0;
      rig.lose_power();
      rig.restart();
      ASSERT_THAT(rig.read(kData, 4 * kPageBytes), Gives(expected)) << steps;
      ASSERT_THAT(rig.converse(identity(Role::peer, 3, 5), {}), Says(Status::revoked, "life 5"));
    }
  }
}

TEST(Checkpoint, ForgottenHoleRefusesSoundFile) {
  const auto fail_in_stop = [](Rig& rig, std::uint64_t steps) {
    rig.disk.fail_after(steps);
    std::ignore = rig.stop();
    rig.disk.repair();
    rig.restart();
  };
  Bytes expected(kPageBytes);
  expected[0] = std::byte{2};
  int refused = 0;
  // Around the sync that follows the hole, and then around the page's write.
  for (std::uint64_t first = 9; first < 12; ++first) {
    for (std::uint64_t second = 6; second < 11; ++second) {
      Rig rig;
      rig.restart();
      rig.write(kData, filled(kPageBytes, 1));
      ASSERT_TRUE(rig.stop());
      rig.restart();
      rig.discard(kData, kPageBytes);
      fail_in_stop(rig, first);
      ASSERT_TRUE(rig.stop());
      rig.lose_power();
      rig.restart();
      rig.write(kData, filled(1, 2));
      fail_in_stop(rig, second);
      const Reply reply = rig.read(kData, kPageBytes);
      refused += reply.ok() ? 0 : 1;
      ASSERT_TRUE(!reply.ok() || reply.body == expected);
    }
  }
  EXPECT_EQ(refused, 0);
}

TEST(Checkpoint, ThatIsSlowAndThenFailsKeepsTheLogFromBeingReused) {
  Rig rig;
  rig.restart();
  detail::word::Attach urgent = identity(Role::peer);
  urgent.urgent = 1;  // So that only the log's end holds it back.
  const ConnectionId writer = rig.attach(urgent);
  std::uint64_t acknowledged = 0;
  for (bool answered = true; answered; acknowledged += answered ? 1 : 0) {
    rig.network().line(writer).replies.clear();
    rig.network().say(
        writer, run(acknowledged + 1, {writing(kData + acknowledged * 100, filled(100, 7))}, acknowledged));
    while (rig.loop().run_step() || rig.loop().run_job(Worker::log)) continue;
    answered = !rig.network().line(writer).replies.empty();
  }
  ASSERT_GT(acknowledged, 800);
  rig.disk.fail_after(3);
  rig.loop().run_until_idle();
  EXPECT_THAT(rig.read(kData, 8), Says(Status::redirect, "disk has failed"));
  EXPECT_FALSE(rig.stop());
  rig.lose_power();
  rig.restart();
  EXPECT_THAT(rig.read(kData, acknowledged * 100), Gives(filled(acknowledged * 100, 7)));
}

TEST(MemoryStore, WhoseClosingSyncFailsSaysSoAndLosesNothingToARestart) {
  Rig rig;
  rig.options.memory = true;
  rig.restart();
  rig.write(kData, filled(1000, 1));
  rig.disk.fail_after(2);
  EXPECT_FALSE(rig.stop());
  rig.disk.repair();
  rig.restart();
  EXPECT_THAT(rig.read(kData, 1000), Gives(filled(1000, 1)));
}

TEST(MemoryStore, IsRefusedAfterAPowerLossAndKeepsItsRevocations) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Rig rig(seed);
    rig.options.memory = true;
    rig.restart();
    rig.write(kData, filled(1000, 1));
    rig.revoke(2, 9);
    rig.lose_power();
    rig.restart();
    EXPECT_THAT(rig.read(kData, 8), Says(Status::refused, "lost power"));
    ASSERT_THAT(rig.restore(), IsOk());
    EXPECT_THAT(rig.converse(identity(Role::peer, 2, 9), {}), Says(Status::revoked, "life 9"));
  }
}

}  // namespace
}  // namespace fablock::test
