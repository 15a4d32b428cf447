// What the client adds to the contract of every fabric: few round trips, order across stripes, and what
// becomes of accesses when a link fails.
#include "fabric/word/client.hpp"

#include <future>
#include <numeric>

#include "platform/interruption.hpp"
#include "tests/server/marks.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;

constexpr Time kLongAgo{};

std::uint64_t trips_of(const std::function<void()>& body) {
  const std::uint64_t before = word::round_trips();
  body();
  return word::round_trips() - before;
}

// Two stripes, and a peer whose way to each goes through a proxy.
class WordClient : public testing::Test {
 protected:
  WordClient() {
    for (const std::uint32_t stripe : {0, 1}) publish(*fabric, line(0, stripe), 0);
  }

  Address line(std::size_t number, std::uint32_t stripe = 0) const {
    return data_line(*pool, number, stripe);
  }
  std::uint64_t truth(Address address) const { return read_word(*direct->observe(), address); }
  std::string complete_in_no_time() const {
    const ScopedDeadline bounded(*fabric, kLongAgo);
    return failure_of([&] { fabric->complete(); });
  }

  Served served{striped_table(2)};
  Proxy first{served.address(0)}, second{served.address(1)};
  std::shared_ptr<Pool> direct = served.pool();
  std::shared_ptr<Pool> pool = open_pool(first.url() + "," + second.address(), {});
  std::unique_ptr<Fabric> fabric = pool->attach(0, 1);
};

TEST_F(WordClient, WritesAndTheReadAfterThemShareOneRoundTrip) {
  EXPECT_EQ(1, trips_of([&] {
              write_word(*fabric, line(0), 7);
              write_word(*fabric, line(1), 8);
              EXPECT_EQ(read_word(*fabric, line(0)), 7);
            }));
}

TEST_F(WordClient, FiftyThousandLinesOnTwoStripesComeInOneRoundTripAndStayWhileOthersAreQueued) {
  constexpr std::size_t kLines = 50'000;
  for (std::size_t i = 0; i < kLines; ++i) post_word(*fabric, line(i, i % 2), i);
  fabric->complete();
  std::size_t right = 0;
  EXPECT_EQ(1, trips_of([&] {
              for (std::size_t i = 0; i < kLines; ++i) request_line(*fabric, line(i, i % 2));
              fabric->fence();
              for (std::size_t i = 0; i < kLines; ++i) {
                right += load_word(*fabric, line(i, i % 2)) == i ? 1 : 0;
                if (i > kLines / 2) write_word(*fabric, line(kLines + i), 1);
              }
            }));
  EXPECT_EQ(right, kLines);
}

TEST_F(WordClient, AStoreIntoAFetchedRangeLeavesTheRestOfItFetched) {
  fabric->invalidate(line(0), 3 * kLineBytes);
  fabric->complete();
  write_word(*fabric, line(1), 5);
  EXPECT_EQ(0, trips_of([&] { EXPECT_EQ(load_word(*fabric, line(0)) + load_word(*fabric, line(2)), 0); }));
  EXPECT_EQ(load_word(*fabric, line(1)), 5);
}

TEST_F(WordClient, AnUnalignedRangeLongerThanAnyQueueComesBackWhole) {
  std::vector<std::uint8_t> written((20 << 20) + 5), read(written.size());
  std::iota(written.begin(), written.end(), 1);
  fabric->store(line(0) + 3, std::as_bytes(std::span(written)));
  fabric->complete();
  direct->observe()->load(line(0) + 3, std::as_writable_bytes(std::span(read)));
  EXPECT_TRUE(read == written);
}

TEST_F(WordClient, AWriteAfterAFenceDoesNotOvertakeOneOnAnotherStripe) {
  first.cut(Proxy::kToServer);
  auto writer = std::async(std::launch::async, [&] {
    write_word(*fabric, line(0, 0), 1);
    publish(*fabric, line(0, 1), 2);
  });
  ASSERT_TRUE(eventually([&] { return first.holding(); }));
  EXPECT_EQ(writer.wait_for(50ms), std::future_status::timeout);
  EXPECT_EQ(truth(line(0, 1)), 0);
  first.heal();
  writer.get();
  EXPECT_EQ(truth(line(0, 0)) + truth(line(0, 1)), 3);
}

TEST_F(WordClient, AWriteThatCanNeitherWaitNorOvertakeEndsTheLife) {
  first.cut(Proxy::kToServer);
  const ScopedDeadline bounded(*fabric, kLongAgo);
  write_word(*fabric, line(0, 0), 1);
  EXPECT_THAT(failure_of([&] { publish(*fabric, line(0, 1), 2); }), fails_with(Errc::revoked, "given up"));
  EXPECT_TRUE(reached("word.write_given_up"));
  EXPECT_EQ(truth(line(0, 1)), 0);
}

TEST_F(WordClient, AReadThatTimedOutDoesNotHoldUpOtherStripes) {
  first.cut(Proxy::kBoth);
  fabric->set_deadline(kLongAgo);
  EXPECT_THAT(failure_of([&] { read_word(*fabric, line(0, 0)); }),
              fails_with(Errc::timeout, first.address()));
  EXPECT_TRUE(reached("word.timeout"));
  fabric->set_deadline(kNever);
  publish(*fabric, line(0, 1), 2);
  EXPECT_EQ(truth(line(0, 1)), 2);
}

TEST_F(WordClient, WritesThatTimedOutStillLandInOrderBeforeAnotherThreadsRead) {
  first.cut(Proxy::kToServer);
  for (const std::uint64_t word : {1, 2}) {
    write_word(*fabric, line(0), word);
    EXPECT_THAT(complete_in_no_time(), fails_with(Errc::timeout));
  }
  auto reader = std::async(std::launch::async, [&] { return read_word(*fabric, line(0)); });
  first.heal();
  EXPECT_EQ(reader.get(), 2);
}

TEST_F(WordClient, ABatchLeavesThoughAThreadThatItWaitedForNeverComesBack) {
  first.set_round_trip(2ms);
  for (std::uint64_t word = 1; word <= 50; ++word) {
    const std::jthread reader([&] { read_word(*fabric, line(1)); });
    std::this_thread::sleep_for(word * 50us);
    publish(*fabric, line(0), word);
    EXPECT_EQ(truth(line(0)), word);
  }
}

TEST_F(WordClient, AHeartbeatSendsTheWritesOfAThreadThatWentIdle) {
  write_word(*fabric, line(0, 1), 7);
  std::async(std::launch::async, [&] {
    fabric->expedite();
    EXPECT_TRUE(eventually([&] { return read_word(*fabric, line(0, 1)) == 7; }));
  }).get();
}

TEST_F(WordClient, AnInvalidationLongerThanAnyPrefetchLeavesNothingStale) {
  const Address far = line(0) + (12 << 20);
  EXPECT_EQ(read_word(*fabric, far), 0);
  publish(*direct->attach(1, 1), far, 3);
  fabric->invalidate(line(0), far + kLineBytes - line(0));
  fabric->fence();
  EXPECT_EQ(load_word(*fabric, far), 3);
}

TEST_F(WordClient, AWriteInDoubtEndsTheLifeAndIsNotSentAgain) {
  first.cut(Proxy::kToClient);
  write_word(*fabric, line(0), 1);
  EXPECT_THAT(complete_in_no_time(), fails_with(Errc::timeout));
  ASSERT_TRUE(eventually([&] { return truth(line(0)) == 1; }));
  publish(*direct->attach(1, 1), line(0), 2);
  first.reset();
  EXPECT_THAT(failure_of([&] { fabric->complete(); }), fails_with(Errc::revoked, "in doubt"));
  EXPECT_TRUE(reached("word.write_in_doubt"));
  EXPECT_THAT(failure_of([&] { read_word(*fabric, line(0, 1)); }), fails_with(Errc::revoked));
  EXPECT_EQ(truth(line(0)), 2);
}

TEST_F(WordClient, AReadWhoseConnectionBreaksIsAskedAgain) {
  publish(*fabric, line(0), 9);
  first.cut(Proxy::kToClient);
  auto reader = std::async(std::launch::async, [&] { return read_word(*fabric, line(0)); });
  ASSERT_TRUE(eventually([&] { return first.holding(); }));
  first.reset();
  EXPECT_EQ(reader.get(), 9);
  EXPECT_TRUE(reached("word.reconnect"));
  publish(*fabric, line(0), 10);
}

TEST_F(WordClient, AnInterruptedWaitForASilentServerEndsTheLife) {
  first.cut(Proxy::kBoth);
  const Interruption interruption([] { return true; });
  EXPECT_THAT(failure_of([&] { read_word(*fabric, line(0)); }), fails_with(Errc::revoked, "interrupted"));
  EXPECT_TRUE(reached("word.interrupted"));
}

TEST_F(WordClient, AWriteThatWasDelayedPastItsRevocationDoesNotLand) {
  second.cut(Proxy::kToServer);
  write_word(*fabric, line(0, 1), 1);
  EXPECT_THAT(complete_in_no_time(), fails_with(Errc::timeout));
  revoke_fully(*direct, 0, 1);
  second.heal();
  EXPECT_THAT(failure_of([&] { fabric->complete(); }), fails_with(Errc::revoked));
  EXPECT_EQ(truth(line(0, 1)), 0);
}

TEST_F(WordClient, ARevocationIsCompleteOnlyOnceEveryStripeHasIt) {
  second.cut(Proxy::kBoth);
  for (int attempt = 0; attempt < 20; ++attempt) {
    pool->revoke(3, {1, 0, Cause::silent});
    EXPECT_EQ(pool->revoked_through(3) + direct->revoked_through(3), 0);
  }
  EXPECT_THAT(pool->revocation_obstacle(3), testing::HasSubstr(second.address()));
  second.heal();
  EXPECT_TRUE(eventually([&] { return direct->revoked_through(3) == 1; }));
}

TEST_F(WordClient, HeartbeatsAndTheControlPlaneGoOnWhileDataIsStuck) {
  const auto stuck = pool->attach(1, 1);
  publish(*stuck, line(1), 1);
  first.cut_newest();
  auto worker = std::async(std::launch::async, [&] { publish(*stuck, line(1), 2); });
  ASSERT_TRUE(eventually([&] { return first.holding(); }));
  std::async(std::launch::async, [&] {
    stuck->expedite();
    publish(*stuck, line(2), 3);
    revoke_fully(*pool, 5, 1);
  }).get();
  EXPECT_EQ(truth(line(1)), 1);
  EXPECT_EQ(truth(line(2)), 3);
  first.heal();
}

TEST(WordLatency, FollowsTheMeasuredRoundTrip) {
  const Served served;
  Proxy proxy(served.address(), 20ms);
  EXPECT_GE(open_pool(proxy.url(), {})->latency().first_line, 20ms);
}

TEST(WordAddress, ThatIsMalformedOrDeadIsRefusedByName) {
  for (const char* region :
       {"tcp://", "tcp://127.0.0.1", "tcp://127.0.0.1:99999", "tcp://:1", "tcp://127.0.0.1:1x"}) {
    EXPECT_THAT(failure_of([&] { open_pool(region, {}); }), fails_with(Errc::invalid_argument, "HOST:PORT"));
  }
  Served served;
  served.stop();
  EXPECT_THAT(failure_of([&] { served.table(); }), fails_with(Errc::unavailable, served.address()));
}

TEST(WordAddress, MustListEveryStripeInOrder) {
  const Served served(striped_table(2));
  for (const std::string& list : {served.address(0), served.address(1) + "," + served.address(0)}) {
    EXPECT_THAT(failure_of([&] { open_pool("tcp://" + list, {}); }), fails_with(Errc::refused, "in order"));
  }
}

// One client fills a line with one number after another, and the other looks for a line that is mixed.
TEST(InterleavingServer, LetsOthersInBetweenTheWordsOfAnAccessButTearsNoWord) {
  const Served served(small_table(), {.memory = true, .interleave = true});
  const auto pool = served.pool();
  constexpr std::uint64_t kEveryByte = 0x0101010101010101;
  const std::jthread writer([&](const std::stop_token& stop) {
    const auto fabric = pool->attach(0, 1);
    for (std::uint8_t round = 0; !stop.stop_requested(); ++round) {
      Line line;
      line.fill(round * kEveryByte);
      post_line(*fabric, data_line(*pool, 0), line);
      fabric->complete();
    }
  });
  const auto reader = pool->attach(1, 1);
  int mixed = 0;
  EXPECT_TRUE(eventually([&] {
    const Line line = read_line(*reader, data_line(*pool, 0));
    for (const std::uint64_t word : line) EXPECT_EQ(word, (word & 0xff) * kEveryByte);
    mixed += std::ranges::count(line, line[0]) < 8 ? 1 : 0;
    return mixed == 50;
  }));
}

}  // namespace
}  // namespace fablock::test
