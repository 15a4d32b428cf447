// A host's relay, and the trunks between it and the servers.
#include "server/relay.hpp"

#include <fstream>
#include <random>
#include <set>

#include "fablock/submit.hpp"
#include "fabric/word/connection.hpp"
#include "platform/relay_socket.hpp"
#include "platform/system.hpp"
#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

namespace server = detail::server;
namespace word = detail::word;
using server::OldTrunkHead;

// It also notes the TCP connection by which each client came.
class NotingEcho : public server::Network::Handler {
 public:
  NotingEcho() {
    sockets_.listen(*this);
    loop_.start();
  }
  ~NotingEcho() override { loop_.stop(); }

  std::string address() const { return detail::text(sockets_.address()); }
  std::string url() const { return "tcp://" + address(); }
  std::size_t connections() {
    const std::lock_guard lock(mutex_);
    return callers_.size();
  }

  const word::Secret secret = word::Tls::derive_key("a secret that the relay never has");

 private:
  void on_message(server::ConnectionId connection, word::View message) override {
    sockets_.send(connection, word::message(word::Status::ok, std::uint64_t{0}), message);
  }
  void on_closed(server::ConnectionId /*connection*/, const Error& /*why*/) override {}
  detail::Intent screen(const server::tcp::socket& socket) {
    const std::lock_guard lock(mutex_);
    callers_.insert(socket.remote_endpoint());
    return detail::Intent::write;
  }

  std::mutex mutex_;
  std::set<server::tcp::endpoint> callers_;
  server::ThreadedLoop loop_{2};
  server::Sockets sockets_{loop_, server::resolve("127.0.0.1:0"), secret,
                           std::bind_front(&NotingEcho::screen, this)};
};

// Only for a task.
class Caller {
 public:
  explicit Caller(const NotingEcho& echo)
      : connection_(detail::system_network().relayed(), echo.address(), 0, echo.secret, ready_) {}

  void send(std::size_t size) {
    word::Bytes& message = sent_.emplace_back(size);
    std::ranges::generate(message, [] { return static_cast<std::byte>(random_()); });
    connection_.send(message);
    connection_.flush();
  }
  void expect_echoes() {
    for (; !sent_.empty(); sent_.pop_front()) {
      std::optional<word::Reply> reply;
      for (std::uint32_t ticket = ready_.ticket(); !(reply = connection_.receive());
           ticket = ready_.ticket()) {
        connection_.flush();
        ready_.wait(ticket, detail::kNever);
      }
      EXPECT_TRUE(std::ranges::equal(reply->rest, sent_.front()));
    }
  }
  void exchange() { send(100), expect_echoes(); }

 private:
  static inline std::minstd_rand random_;

  detail::Signal ready_{detail::system_platform()};
  word::Connection connection_;
  std::deque<word::Bytes> sent_;
};

class Relay : public testing::Test {
 protected:
  static void in_task(const std::function<void()>& body) { detail::system_platform().start_task(body); }

  NotingEcho echo_;
  std::optional<word::Relay> relay_{echo_.url()};
};

TEST_F(Relay, CarriesManyClientsOnOneConnectionThoughOneStopsReading) {
  // A client that a crowded machine keeps waiting goes by itself.
  EXPECT_TRUE(eventually([&] {
    const std::size_t before = echo_.connections();
    const auto began = std::chrono::steady_clock::now();
    Result<> carried;
    in_task([&] {
      Caller stalled(echo_);
      stalled.exchange();
      for (int turn = 0; turn < 8; ++turn) {
        stalled.send(200'000);
        Caller(echo_).exchange();
      }
      carried = detail::attempt([&] { stalled.expect_echoes(); });
    });
    // A server drops a client that reads nothing for that long.
    if (!carried) {
      EXPECT_THAT(failure_of([&] { carried.value(); }),
                  testing::AnyOf(fails_with(Errc::unavailable, "the connection was closed"),
                                 fails_with(Errc::unavailable, "Connection reset by peer"),
                                 fails_with(Errc::unavailable, "Broken pipe")));
      EXPECT_GE(std::chrono::steady_clock::now() - began, server::kLinkTimeout) << carried.error().what();
    }
    return carried && echo_.connections() == before + 1;
  }));
}

TEST_F(Relay, IsDoneWithoutOnceItHasEndedOrStopped) {
  in_task([&] {
    relay_.reset();
    Caller(echo_).exchange();
    const asio::local::stream_protocol::acceptor stopped(
        RawChannel::context, detail::relay_socket_for(word::split_address(echo_.address())));
    Caller(echo_).exchange();
  });
}

TEST_F(Relay, RefusesAPathAndASecondOfItsKind) {
  EXPECT_THAT(failure_of([&] { word::Relay(echo_.url()); }),
              fails_with(Errc::already_exists, "needs only one"));
  EXPECT_THAT(failure_of([&] { word::Relay("/dev/shm/pool"); }),
              fails_with(Errc::invalid_argument, "tcp://"));
}

TEST_F(Relay, ThatBreaksTheRulesIsDroppedAndHarmsNobody) {
  const word::View magic = std::as_bytes(std::span(server::kOldTrunkMagic));
  for (const OldTrunkHead wrong :
       {OldTrunkHead{5, OldTrunkHead::kOpen}, OldTrunkHead{0, OldTrunkHead::kCredit, 49},
        OldTrunkHead{0, OldTrunkHead::Kind{}}}) {
    RawChannel trunk(echo_.address());
    trunk.write(magic);
    trunk.write(word::message(wrong));
    while (trunk.write(word::message(OldTrunkHead{9, OldTrunkHead::kClose})))
      std::this_thread::sleep_for(1ms);
  }
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    word::Bytes bytes(magic.begin(), magic.end());
    for (std::uint32_t piece = 0, lanes = 1; piece < 30; ++piece) {
      const auto kind = static_cast<OldTrunkHead::Kind>(1 + random() % 4);
      const OldTrunkHead head{
          kind == OldTrunkHead::kOpen ? lanes++ : static_cast<std::uint32_t>(random() % lanes), kind,
          static_cast<std::uint16_t>(random() % (kind == OldTrunkHead::kData ? 100 : 1))};
      word::put(bytes, head);
      bytes.resize(bytes.size() + head.size);
    }
    bytes[random() % bytes.size()] ^= static_cast<std::byte>(random());
    RawChannel trunk(echo_.address());
    trunk.write(word::View(bytes).first(1 + random() % bytes.size()));
    trunk.await_end();
  }
  in_task([&] { Caller(echo_).exchange(); });
}

// Submits to enough columns at once that its rows go to a steward.
class RelayedSender {
 public:
  static constexpr int kColumns = 16;

  RelayedSender(const Served& served, std::string name) : table(served.table()), name_(std::move(name)) {
    for (int number = 0; number < kColumns; ++number)
      columns_.emplace_back(table.domain(std::to_string(number), 1 << 20).value());
  }

  void write_a_row_to_each() {
    for (const Column& column : columns_) {
      const std::string& row = rows_.emplace_back(detail::text(name_, rows_.size()));
      column.submit(std::as_bytes(std::span(row))).value();
    }
    flush(table).value();
  }
  void expect_its_rows_once_and_in_order() const {
    for (std::size_t first = 0; first < kColumns; ++first) {
      std::size_t next = first;
      const Rows found = columns_[first].read().value();
      for (std::size_t place = 0; place < found.rows.size(); ++place) {
        const std::string_view row(reinterpret_cast<const char*>(found[place].data()), found[place].size());
        if (!row.starts_with(name_)) continue;
        EXPECT_EQ(row, rows_.at(next));
        next += kColumns;
      }
      EXPECT_EQ(next, rows_.size() + first);
    }
  }

  const Table table;

 private:
  const std::string name_;
  std::vector<Column> columns_;
  std::vector<std::string> rows_;
};

std::size_t clients_of_relay(const std::string& address) {
  const std::string name = detail::relay_socket_for(word::split_address(address)).path().substr(1);
  std::size_t sockets = 0;
  std::ifstream all("/proc/net/unix");
  for (std::string line; std::getline(all, line);) sockets += line.ends_with(name) ? 1 : 0;
  return std::max<std::size_t>(sockets, 1) - 1;
}

TEST(RelayProcess, CostsNoRowAndNoLifeWhenItIsPausedOrKilledOrANeighbourIsRevoked) {
  FormatOptions format = small_table();
  format.domains = RelayedSender::kColumns;
  format.dead_after = 60s;
  const Served served(format);
  for (const int fault : {SIGSTOP, SIGKILL}) {
    Command relay({"relay", served.url()});
    ASSERT_THAT(relay.read_line(), testing::StartsWith("relaying for"));
    std::optional<RelayedSender> sender, neighbour;
    const auto both_are_relayed = [&] {
      std::this_thread::sleep_for(25ms);  // So that the columns last.
      sender->write_a_row_to_each();
      neighbour->write_a_row_to_each();
      return clients_of_relay(served.address()) >= 2;
    };
    // A peer that the relay has kept waiting for 100 ms connects by itself, and stays so.
    int pairs = 0;
    ASSERT_TRUE(eventually([&] {
      neighbour.reset();
      sender.emplace(served, detail::text("kept", fault, "-", ++pairs, "-"));
      neighbour.emplace(served, "revoked");
      return eventually(both_are_relayed, 10s);
    }));
    const Identity before = sender->table.identity(), revoked = neighbour->table.identity();

    revoke_fully(*served.pool(), revoked.seat, revoked.life);
    sender->write_a_row_to_each();
    kill(relay.child().pid(), fault);
    for (int turn = 0; turn < 5; ++turn) sender->write_a_row_to_each();

    sender->expect_its_rows_once_and_in_order();
    EXPECT_EQ(sender->table.identity().life, before.life);
  }
}

}  // namespace
}  // namespace fablock::test
