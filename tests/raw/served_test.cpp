// Round trips through word servers.
#include <future>

#include "fabric/word/client.hpp"
#include "server/server.hpp"
#include "tests/raw/plain.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/served.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

std::uint64_t round_trips_of(const std::function<void()>& body) {
  const std::uint64_t before = detail::word::round_trips();
  body();
  return detail::word::round_trips() - before;
}

struct Served : testing::TestWithParam<std::uint32_t> {
  TemporaryRegion region{
      {.peers = 4, .domains = 8, .size = 256 << 20, .dead_after = 10s, .stripes = GetParam()}};
  detail::word::LocalServers servers{{.region = region.path(), .memory = true, .threads = 2}};
  Table table = Table::open(servers.url()).value();
  Domain domain = table.domain("plain").value();
};

TEST_P(Served, AThousandScatteredWritesTakeAtMostThreeRoundTrips) {
  const std::string text = pattern(64'000);
  std::vector<Write> writes;
  for (std::size_t i = 0; i < 1000; ++i) writes.push_back({i * 4099, bytes(text).subspan(i * 64, 64)});
  Guard guard = domain.lock().value();
  EXPECT_LE(round_trips_of([&] { guard.write_all(writes).value(); }), 3U);
  EXPECT_EQ(round_trips_of([&] { guard.write_all(writes).value(); }), 1U);
  guard.unlock().value();

  std::string found(text.size(), '?');
  std::vector<Read> reads;
  for (std::size_t i = 0; i < 1000; ++i) reads.push_back({i * 4099, into(0, found).into.subspan(i * 64, 64)});
  EXPECT_EQ(round_trips_of([&] { domain.peek(reads).value(); }), 1U);
  EXPECT_TRUE(found == text);
}

TEST_P(Served, AnIdlePeekTakesARoundTripForEachStep) {
  write_text(domain, 3, "hello");
  const auto two_steps = [](Moment& moment) {
    std::string text(5, '?');
    for (int step = 0; step < 2; ++step) moment.read(std::array{into(3, text)}).value();
    EXPECT_EQ(text, "hello");
  };
  const DomainReader reader = DomainReader::open(servers.url(), "plain").value();
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(peek_text(domain, 3, 5), "hello"); }), 1U);
  EXPECT_EQ(round_trips_of([&] { EXPECT_EQ(peek_text(reader, 3, 5), "hello"); }), 1U);
  EXPECT_EQ(round_trips_of([&] { domain.peek(two_steps).value(); }), 2U);
  EXPECT_EQ(round_trips_of([&] { reader.peek(two_steps).value(); }), 2U);
}

TEST_P(Served, APeekOfManyRunsIsStillOfOneMoment) {
  const std::size_t size = 20 << 20;
  std::atomic<bool> done{false};
  auto writer = std::async(std::launch::async, [&] {
    for (char letter = 0; !done; ++letter) {
      const Bytes one = std::as_bytes(std::span(&letter, 1));
      domain.lock()->write_all(std::array{Write{1, one}, Write{size, one}}).value();
    }
  });
  const Domain other = Table::open(servers.url())->find("plain").value();
  for (int peeks = 0; peeks < 2; ++peeks) {
    const std::string text = peek_text(other, 1, size);
    EXPECT_EQ(text.front(), text.back());
  }
  done = true;
  writer.get();
}

INSTANTIATE_TEST_SUITE_P(Stripes, Served, testing::Values(1, 3));

TEST(ServedTransaction, ASilentServerLeavesItWholeAndTheGuardUnlocked) {
  const TemporaryRegion region({.peers = 4, .domains = 8, .size = 16 << 20, .dead_after = 60s});
  const detail::word::StripeServer server({.region = region.path(), .memory = true, .threads = 2});
  Proxy proxy(server.address());
  const Domain domain = Table::open(proxy.url())->domain("plain").value();
  Guard guard = domain.lock().value();
  guard.write_all(std::array{Write{0, bytes("old")}, Write{100, bytes("old")}}).value();
  proxy.cut(Proxy::kToServer);
  EXPECT_TRUE(
      guard.write_all(std::array{Write{0, bytes("new")}, Write{100, bytes("new")}}).is(Errc::unavailable));
  EXPECT_FALSE(guard.held());
  proxy.reset();
  Guard next = domain.lock().value();
  EXPECT_TRUE(next.dirty());
  EXPECT_EQ(read_text(next, 0, 3) + read_text(next, 100, 3), "newnew");
}

}  // namespace
}  // namespace fablock::test
