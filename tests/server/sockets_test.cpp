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

constexpr int kAsAMirror = 9;

class Echo : public server::Network::Handler {
 public:
  Echo() {
    sockets_.listen(*this);
    loop.start();
  }
  ~Echo() override { loop.stop(); }

  std::string address() const { return text(sockets_.address()); }

  const word::Secret secret = word::Tls::derive_key("correct horse battery staple");
  server::ThreadedLoop loop{1};

 private:
  void on_message(server::ConnectionId connection, word::View message) override {
    if (message[0] == std::byte{kAsAMirror}) sockets_.hand_over(connection, *this);
    sockets_.send(connection, word::message(word::Status::ok, std::uint64_t{0}), message);
  }
  void on_closed(server::ConnectionId /*connection*/, const Error& /*why*/) override {}

  server::Sockets sockets_{loop, server::resolve("127.0.0.1:0"), secret,
                           [](const server::tcp::socket&) { return Intent::write; }};
};

void await_echo(word::Connection& connection, Signal& ready, int word = 1) {
  connection.send(word::message(word));
  for (std::uint32_t ticket = ready.ticket(); !connection.receive(); ticket = ready.ticket()) {
    connection.flush();
    ready.wait(ticket, kNever);
  }
}

TEST(Handshakes, ThatPileUpHoldUpNoConnectionThatIsOpen) {
  Echo echo;
  Platform& platform = system_platform();
  platform.start_task([&] {
    Signal ready(platform);
    word::Connection open(system_network(), echo.address(), 0, echo.secret, ready);
    await_echo(open, ready);

    std::promise<void> storm;
    asio::post(echo.loop.handshake_context(), [over = storm.get_future()] { over.wait(); });
    for (int caller = 0; caller < 5; ++caller) {
      EXPECT_FALSE(attempt([&] { word::ask(echo.address(), word::message(1), echo.secret, 10ms); }));
      await_echo(open, ready);
    }
    storm.set_value();
    EXPECT_EQ(word::ask(echo.address(), word::message(2), echo.secret, 60s), word::message(2));
  });
}

TEST(Mirrors, HearEachOtherWhileClientsHoldUpTheSocketsThreads) {
  Echo echo;
  Platform& platform = system_platform();
  platform.start_task([&] {
    Signal ready(platform);
    word::Connection mirror(system_network(), echo.address(), 0, echo.secret, ready);
    await_echo(mirror, ready, kAsAMirror);
    await_echo(mirror, ready);

    std::promise<void> began, storm;
    std::promise<std::future_status> outlasted;
    asio::post(echo.loop.socket_context(0), [&, over = storm.get_future()] {
      began.set_value();
      outlasted.set_value(over.wait_for(60s));
    });
    began.get_future().wait();
    await_echo(mirror, ready);
    storm.set_value();
    echo.loop.stop();
    EXPECT_EQ(outlasted.get_future().get(), std::future_status::ready);
  });
}

}  // namespace
}  // namespace fablock::test
