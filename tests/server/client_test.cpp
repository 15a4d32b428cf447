// What the client adds to the contract of every fabric: few round trips, order across stripes, and what
// becomes of accesses when a link fails.
#include "fabric/word/client.hpp"

#include <filesystem>
#include <fstream>
#include <future>
#include <numeric>

#include "platform/interruption.hpp"
#include "platform/system.hpp"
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

TEST_F(WordClient, AWriteThatCanWaitNoLongerStillDoesNotOvertakeAndLandsLater) {
  first.cut(Proxy::kToServer);
  {
    const ScopedDeadline bounded(*fabric, kLongAgo);
    write_word(*fabric, line(0, 0), 1);
    EXPECT_THAT(failure_of([&] { publish(*fabric, line(0, 1), 2); }),
                fails_with(Errc::timeout, first.address()));
  }
  EXPECT_TRUE(reached("word.write_held_back"));
  EXPECT_EQ(truth(line(0, 1)), 0);
  first.heal();
  EXPECT_TRUE(eventually([&] { return truth(line(0, 1)) == 2; }));
  EXPECT_EQ(truth(line(0, 0)), 1);
  fabric->complete();
}

TEST_F(WordClient, WritesThatPileUpPastTheirDeadlineEndTheLifeAndNotTheMemory) {
  first.cut(Proxy::kToServer);
  const ScopedDeadline bounded(*fabric, kLongAgo);
  const word::Bytes row(20 << 10);
  const auto store_rows = [&] {
    for (int count = 0; count < 1024; ++count) fabric->store(line(0), row);
  };
  EXPECT_THAT(failure_of(store_rows), fails_with(Errc::revoked, "given up"));
  EXPECT_TRUE(reached("word.write_given_up"));
}

TEST_F(WordClient, AReadThatTimedOutDoesNotHoldUpOtherStripes) {
  first.cut(Proxy::kBoth);
  fabric->set_deadline(kLongAgo);
  EXPECT_THAT(failure_of([&] { read_word(*fabric, line(0, 0)); }),
              fails_with(Errc::timeout, first.address()));
  EXPECT_TRUE(reached("word.timeout"));
  EXPECT_TRUE(eventually([&] { return fabric->trouble().find(first.address()) != std::string::npos; }));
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

TEST_F(WordClient, ATaskThatWaitsForOneStripeHoldsUpNoneOnAnother) {
  first.cut(Proxy::kBoth);
  const auto stuck = system_platform().start_task([&] { publish(*fabric, line(0, 0), 1); });
  system_platform().start_task([&] { publish(*fabric, line(0, 1), 2); });
  EXPECT_EQ(truth(line(0, 1)), 2);
  EXPECT_EQ(truth(line(0, 0)), 0);
  first.heal();
}

TEST_F(WordClient, InvalidatingOneWordLeavesNoneOfItsLineStale) {
  EXPECT_EQ(read_line(*fabric, line(0)), Line{});
  const auto other = direct->attach(1, 1);
  post_line(*other, line(0), {1, 2, 3, 4, 5, 6, 7, 8});
  other->complete();
  fabric->invalidate(line(0) + 8, 8);
  fabric->fence();
  EXPECT_EQ(load_line(*fabric, line(0)), (Line{1, 2, 3, 4, 5, 6, 7, 8}));
}

TEST_F(WordClient, ADiscardedRangeReadsAsZerosAndItsNeighboursStay) {
  for (const std::size_t number : {0, 1, 5000, 5001}) write_word(*fabric, line(number), 7);
  EXPECT_EQ(read_word(*fabric, line(1)), 7);
  fabric->discard(line(1), 5000 * kLineBytes);
  fabric->complete();
  EXPECT_EQ(load_word(*fabric, line(1)), 0);
  EXPECT_EQ(truth(line(5000)), 0);
  EXPECT_EQ(truth(line(0)) + truth(line(5001)), 14);
}

TEST_F(WordClient, ALargeWritePutsLittleOfItselfAheadOfASmallOne) {
  first.cut(Proxy::kToClient);
  const word::Bytes row(32 << 20, std::byte{1});
  const auto large = system_platform().start_task([&] { fabric->store(line(1), row); });
  const auto small = system_platform().start_task([&] { publish(*fabric, line(0), 2); });
  EXPECT_TRUE(eventually([&] { return truth(line(0)) == 2; }));
  EXPECT_EQ(truth(line(1) + (9 << 20)), 0);
  first.heal();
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

TEST_F(WordClient, ARunWhoseAnswerWasLostIsNotCarriedOutTwiceAndKeepsItsPinnedRead) {
  publish(*fabric, line(0), 9);
  first.cut(Proxy::kToClient);
  const LateLine before = fabric->read_later(line(0));
  write_word(*fabric, line(0), 1);
  EXPECT_THAT(complete_in_no_time(), fails_with(Errc::timeout));
  ASSERT_TRUE(eventually([&] { return truth(line(0)) == 1; }));
  publish(*direct->attach(1, 1), line(0), 2);
  served.stop();
  served.start();
  first.reset();
  fabric->complete();
  EXPECT_EQ(before()[0], 9);
  EXPECT_EQ(truth(line(0)), 2);
}

TEST_F(WordClient, AConnectionThatAProxyHasForgottenIsReplaced) {
  EXPECT_EQ(pool->recovered_at(), Time::min());
  const Time before = system_platform().now();
  first.forget();
  publish(*fabric, line(0), 1);
  EXPECT_EQ(pool->revoked_through(0), 0);
  EXPECT_TRUE(reached("word.left_silent_server"));
  EXPECT_GT(pool->recovered_at(), before);

  // What the old connection still held does not land over what came after it.
  publish(*fabric, line(0), 2);
  first.heal();
  ASSERT_TRUE(eventually([&] { return !first.holding(); }));
  publish(*fabric, line(1), 3);
  EXPECT_EQ(truth(line(0)), 2);
}

TEST_F(WordClient, ASilentOrForeignMirrorIsPassedOver) {
  first.cut(Proxy::kBoth);
  const std::string secret = served.path() + ".secret";
  std::ofstream(secret) << "sixteen bytes or more";
  std::filesystem::permissions(secret, std::filesystem::perms::owner_read);
  const Served foreign(small_table(), {.secret_file = secret, .memory = true});
  const Proxy another_way(served.address(0));
  std::uint64_t value = 3;
  for (const std::string& odd_one : {first.address(), foreign.address()}) {
    const std::string url =
        text("tcp://", odd_one, "+", another_way.address(), "+", served.address(0), ",", served.address(1));
    publish(*open_pool(url, {})->attach(1, value), line(0), value);
    EXPECT_EQ(truth(line(0)), value++);
  }
  std::filesystem::remove(secret);
}

TEST_F(WordClient, AHostWhoseFirstAddressIsSilentIsReachedAtItsSecond) {
  struct TwoAddresses : Network {
    std::array<std::string, 2> addresses;
    std::unique_ptr<Socket> connect(const HostAndPort& address, std::size_t choice, Signal& ready) override {
      return system_network().connect(
          address.host == "twin" ? word::split_address(addresses.at(choice % 2)) : address, 0, ready);
    }
  } network;
  network.addresses = {first.address(), served.address(0)};
  first.cut(Proxy::kBoth);
  const auto named = word::open_pool(system_platform(), network, "tcp://twin:1," + served.address(1), {});
  publish(*named->attach(1, 1), line(0), 4);
  EXPECT_EQ(truth(line(0)), 4);
}

TEST_F(WordClient, ShuttingAFabricEndsItsWaits) {
  first.cut(Proxy::kBoth);
  auto waiter =
      std::async(std::launch::async, [&] { return failure_of([&] { read_word(*fabric, line(0)); }); });
  ASSERT_TRUE(eventually([&] { return first.holding(); }));
  fabric->shut();
  EXPECT_THAT(waiter.get(), fails_with(Errc::revoked));
}

TEST_F(WordClient, AForkedChildWritesNothingToItsParentsConnection) {
  Child child([&] { return attempt([&] { publish(*fabric, line(0), 1); }).is(Errc::forked) ? 0 : 1; });
  EXPECT_EQ(child.wait(), 0);
  publish(*fabric, line(1), 2);
  EXPECT_EQ(truth(line(0)), 0);
}

TEST_F(WordClient, NoCallActsOnAPendingCancellation) {
  bool finished = false;
  std::thread([&] {
    pthread_cancel(pthread_self());
    publish(*open_pool(served.url(), {})->attach(1, 1), line(0), 1);
    finished = true;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  }).join();
  EXPECT_TRUE(finished);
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

TEST_F(WordClient, AnInterruptedWaitForASilentServerTimesOutAndItsWriteStillLands) {
  first.cut(Proxy::kBoth);
  {
    const Interruption interruption([] { return true; });
    EXPECT_THAT(failure_of([&] { publish(*fabric, line(0), 1); }),
                fails_with(Errc::timeout, "does not answer"));
  }
  first.reset();
  fabric->complete();
  EXPECT_EQ(truth(line(0)), 1);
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

TEST_F(WordClient, HeartbeatsAndTheControlPlaneGoOnBehindATaskThatNeverRests) {
  std::atomic<bool> done = false;
  const auto hog = system_platform().start_task([&] { done.wait(false); });
  auto worker = std::async(std::launch::async, [&] { publish(*fabric, line(1), 2); });
  std::async(std::launch::async, [&] {
    fabric->expedite();
    publish(*fabric, line(2), 3);
    revoke_fully(*pool, 5, 1);
  }).get();
  done = true;
  done.notify_all();
  EXPECT_EQ(truth(line(2)), 3);
}

TEST(WordLatency, FollowsTheMeasuredRoundTrip) {
  const Served served;
  Proxy proxy(served.address(), 20ms);
  EXPECT_GE(open_pool(proxy.url(), {})->costs().access, 20ms);
}

TEST(WordAddress, ThatIsMalformedOrDeadIsRefusedByName) {
  for (const char* region :
       {"tcp://", "tcp://127.0.0.1", "tcp://127.0.0.1:99999", "tcp://:1", "tcp://127.0.0.1:1x"}) {
    EXPECT_THAT(failure_of([&] { open_pool(region, {}); }), fails_with(Errc::invalid_argument, "HOST:PORT"));
  }
  Served served;
  served.stop();
  EXPECT_THAT(failure_of([&] { Table::open(served.url(), {.join_timeout = 3s}).value(); }),
              fails_with(Errc::unavailable, served.address()));
}

TEST(WordAddress, MustListEveryStripeInOrder) {
  const Served served(striped_table(2));
  for (const std::string& list : {served.address(0), served.address(1) + "," + served.address(0)}) {
    EXPECT_THAT(failure_of([&] { open_pool("tcp://" + list, {}); }), fails_with(Errc::refused, "in order"));
  }
}

}  // namespace
}  // namespace fablock::test
