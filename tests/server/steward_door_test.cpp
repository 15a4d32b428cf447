// A steward's way to the server beside it, with an echo in place of the server's core.
#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "cli/run/socket_pair.hpp"
#include "platform/passed_socket.hpp"
#include "server/io/sockets.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using server::ConnectionId;
using word::Bytes;

// It blocks, and has no secret.
class DoorCaller {
 public:
  explicit DoorCaller(int door) : socket_(pass_socket(door)) {}

  void send(word::View message) {
    for (framing_.send(message); !framing_.output().empty(); await(POLLOUT)) {
      const word::View output = framing_.output();
      framing_.sent(std::max<ssize_t>(::send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL), 0));
    }
  }
  // Empty once the server has closed the connection.
  std::optional<Bytes> receive() {
    for (Bytes input(1 << 16);;) {
      if (const auto message = framing_.take_message()) return Bytes(message->begin(), message->end());
      await(POLLIN);
      const ssize_t size = recv(socket_.get(), input.data(), input.size(), 0);
      if (size <= 0) return std::nullopt;
      framing_.receive(word::View(input).first(size));
    }
  }

 private:
  void await(short event) {
    pollfd wanted{socket_.get(), event, 0};
    poll(&wanted, 1, -1);
  }

  Descriptor socket_;
  word::Framing framing_{word::Side::client, {}};
};

class StewardDoor : public testing::Test, private server::Network::Handler {
 protected:
  static constexpr std::byte kEcho{1}, kEchoAndClose{2}, kEchoAndPause{3};

  // Not in the constructor, since the threads would call this object before its test's part is built.
  void SetUp() override {
    sockets_.listen(*this);
    loop_.start();
    reception_.open_door(ends_.near.get());
  }
  void TearDown() override { loop_.stop(); }

  DoorCaller call() const { return DoorCaller(ends_.far.get()); }
  // Gives the number of messages that it had taken by then.
  int resume() {
    std::promise<int> taken;
    loop_.post([&] {
      sockets_.set_paused(last_, false);
      taken.set_value(taken_);
    });
    return taken.get_future().get();
  }

  std::promise<Errc> closed;
  std::promise<void> drained;

 private:
  void on_message(ConnectionId connection, word::View message) override {
    last_ = connection;
    ++taken_;
    sockets_.send(connection, message);
    if (message[0] == kEchoAndClose) sockets_.close(connection);
    if (message[0] == kEchoAndPause) sockets_.set_paused(connection, true);
  }
  void on_drained(ConnectionId /*connection*/) override {
    if (!std::exchange(has_drained_, true)) drained.set_value();
  }
  void on_closed(ConnectionId /*connection*/, const Error& why) override { closed.set_value(why.code()); }

  const cli::SocketPair ends_;
  server::Reception reception_{word::Tls::derive_key("a secret"),
                               [](const server::tcp::socket&) { return Intent::write; }, 1};
  server::ThreadedLoop loop_;
  server::Sockets sockets_{loop_, reception_};
  ConnectionId last_ = 0;
  int taken_ = 0;
  bool has_drained_ = false;
};

TEST_F(StewardDoor, CarriesMoreThanItsSocketHoldsInOrder) {
  constexpr int kMessages = 40;
  const auto numbered = [](int number) {
    Bytes message(number == 0 ? 2 : word::kMaxRunBytes, static_cast<std::byte>(number));
    message[0] = kEcho;
    return message;
  };
  DoorCaller caller = call();
  for (int number = 0; number < kMessages; ++number) caller.send(numbered(number));
  for (int number = 0; number < kMessages; ++number) ASSERT_TRUE(caller.receive() == numbered(number));
  drained.get_future().wait();
}

TEST_F(StewardDoor, SendsTheLastReplyBeforeItCloses) {
  DoorCaller caller = call();
  caller.send(Bytes{kEchoAndClose});
  EXPECT_EQ(caller.receive(), Bytes{kEchoAndClose});
  EXPECT_EQ(caller.receive(), std::nullopt);
}

TEST_F(StewardDoor, DeliversNothingWhileItIsPaused) {
  DoorCaller caller = call();
  caller.send(Bytes{kEchoAndPause});
  caller.send(Bytes{kEcho});
  EXPECT_EQ(caller.receive(), Bytes{kEchoAndPause});
  EXPECT_EQ(resume(), 1);
  EXPECT_EQ(caller.receive(), Bytes{kEcho});
}

TEST_F(StewardDoor, TellsOfACallerThatHasGone) {
  call().send(Bytes{kEcho});
  EXPECT_EQ(closed.get_future().get(), Errc::unavailable);
}

TEST_F(StewardDoor, RefusesAnOversizedFirstMessage) {
  DoorCaller caller = call();
  caller.send(Bytes(2000, kEcho));
  EXPECT_EQ(caller.receive(), std::nullopt);
  EXPECT_EQ(closed.get_future().get(), Errc::refused);
}

}  // namespace
}  // namespace fablock::test
