// The server's real sockets, with an echo in place of its core.
#include <gmock/gmock.h>

#include <asio/post.hpp>
#include <future>

#include "fabric/word/client.hpp"
#include "fabric/word/connection.hpp"
#include "platform/system.hpp"
#include "server/io/sockets.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using namespace std::chrono_literals;

constexpr int kAsAMirror = 9, kAsASteward = 8;

class Echo : public server::Network::Handler {
 public:
  explicit Echo(unsigned threads = 1)
      : reception(
            secret, [](const server::tcp::socket&) { return Intent::write; }, threads) {
    sockets_.listen(*this);
    loop.start();
    reception.open();
  }
  ~Echo() override { loop.stop(); }

  std::string address() const { return text(address_); }

  const word::Secret secret = word::Tls::derive_key("correct horse battery staple");
  server::Reception reception;
  server::ThreadedLoop loop;

 private:
  void on_message(server::ConnectionId connection, word::View message) override {
    if (message[0] == std::byte{kAsAMirror}) sockets_.hand_over(connection, *this);
    if (message[0] == std::byte{kAsASteward}) sockets_.serve_apart(connection);
    sockets_.send(connection, word::message(word::Status::ok, std::uint64_t{0}), message);
  }
  void on_closed(server::ConnectionId /*connection*/, const Error& /*why*/) override {}

  const server::tcp::endpoint address_ = reception.bind(server::resolve("127.0.0.1:0"));
  server::Sockets sockets_{loop, reception};
};

auto await_reply(word::SocketConnection& connection, Signal& ready) {
  for (;;) {
    const std::uint32_t ticket = ready.ticket();
    if (const auto reply = connection.receive()) return *reply;
    connection.flush();
    ready.wait(ticket, kNever);
  }
}

void await_echo(word::SocketConnection& connection, Signal& ready, int word = 1) {
  connection.send(word::message(word));
  await_reply(connection, ready);
}

TEST(Handshakes, ThatPileUpHoldUpNoConnectionThatIsOpen) {
  Echo echo;
  Platform& platform = system_platform();
  platform.start_task([&] {
    Signal ready(platform);
    word::SocketConnection open(system_network(), echo.address(), 0, echo.secret, ready);
    await_echo(open, ready);

    std::promise<void> storm;
    asio::post(echo.reception.threads().for_handshake(), [over = storm.get_future()] { over.wait(); });
    for (int caller = 0; caller < 5; ++caller) {
      EXPECT_FALSE(attempt([&] { word::ask(echo.address(), word::message(1), echo.secret, 10ms); }));
      await_echo(open, ready);
    }
    storm.set_value();
    EXPECT_EQ(word::ask(echo.address(), word::message(2), echo.secret, 60s), word::message(2));
  });
}

void expect_to_pass_busy_threads(int first_word) {
  Echo echo;
  Platform& platform = system_platform();
  platform.start_task([&] {
    Signal ready(platform);
    word::SocketConnection caller(system_network(), echo.address(), 0, echo.secret, ready);
    await_echo(caller, ready, first_word);
    await_echo(caller, ready);

    std::promise<void> began, storm;
    std::promise<std::future_status> outlasted;
    asio::post(echo.reception.threads().for_clients(0), [&, over = storm.get_future()] {
      began.set_value();
      outlasted.set_value(over.wait_for(60s));
    });
    began.get_future().wait();
    await_echo(caller, ready);
    storm.set_value();
    echo.loop.stop();
    EXPECT_EQ(outlasted.get_future().get(), std::future_status::ready);
  });
}

TEST(Mirrors, HearEachOtherWhileClientsHoldUpTheSocketsThreads) { expect_to_pass_busy_threads(kAsAMirror); }

TEST(Stewards, AreHeardWhileClientsHoldUpTheSocketsThreads) { expect_to_pass_busy_threads(kAsASteward); }

TEST(Connections, KeepTheirMessagesInOrderAsTheyMoveBetweenThreads) {
  Echo echo(4);
  Platform& platform = system_platform();
  platform.start_task([&] {
    Signal ready(platform);
    std::deque<word::SocketConnection> connections;
    while (connections.size() < 6)
      connections.emplace_back(system_network(), echo.address(), 0, echo.secret, ready);
    for (int round = 0; round < 100; ++round) {
      echo.reception.spread_over(1 + round % 4);
      for (word::SocketConnection& connection : connections) {
        for (int count = 0; count < 3; ++count) connection.send(word::message(0, round, count));
        connection.flush();
      }
      for (word::SocketConnection& connection : connections) {
        for (int count = 0; count < 3; ++count)
          EXPECT_TRUE(
              std::ranges::equal(await_reply(connection, ready).rest, word::message(0, round, count)));
      }
    }
  });
}

// Gives the count after so many samples of a load that takes so many cores.
unsigned settle(server::ThreadCount& count, double cores, int samples = 100) {
  for (; samples > 0; --samples) count.note_sample({}, std::min(cores / count.in_use(), 1.0));
  return count.in_use();
}

TEST(SocketThreads, AreAsFewAsKeepUp) {
  server::ThreadCount count(6);
  EXPECT_EQ(settle(count, 0.8), 1);
  EXPECT_EQ(settle(count, 1.2, 6), 2);
  for (int sample = 0; sample < 100; ++sample) ASSERT_EQ(settle(count, 1.2, 1), 2);
  EXPECT_EQ(settle(count, 20), 6);
  EXPECT_EQ(settle(count, 2.5), 3);
  EXPECT_EQ(settle(count, 0.8), 1);
}

TEST(SocketThreads, GrowInNumberWhenOneIsAlwaysLateThoughItGetsLittleOfItsCore) {
  server::ThreadCount count(6);
  count.note_sample(1s, 0.5);
  EXPECT_EQ(count.in_use(), 1);
  for (int sample = 0; sample < 6; ++sample) count.note_sample(3ms, 0.5);
  EXPECT_EQ(count.in_use(), 2);
}

}  // namespace
}  // namespace fablock::test
