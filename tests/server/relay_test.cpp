// A host's relay, and the trunks between it and the servers.
#include "server/relay.hpp"

#include <fstream>
#include <future>

#include "fablock/submit.hpp"
#include "platform/relay_socket.hpp"
#include "tests/server/echo.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using word::Route;

class Relay : public testing::Test {
 protected:
  Relay() { echo_.start(); }

  // A caller that a crowded machine keeps waiting goes by itself, and comes back later. Only for a task.
  std::unique_ptr<Caller> relayed_caller(Host& host) const {
    detail::Platform& platform = detail::system_platform();
    while (!host.dialler.relay_is_back(echo_.address(), platform.now()))
      platform.sleep_until(platform.now() + 5ms);
    auto caller = std::make_unique<Caller>(host, echo_.address(), Route::relayed);
    EXPECT_TRUE(caller->is_relayed());
    caller->exchange();
    return caller;
  }
  // As a link does, it calls again after a failure. False if it went by itself in the end.
  bool is_relayed(Host& host) const {
    std::optional<bool> relayed;
    in_task([&] {
      for (int tries = 0; tries < 3 && !relayed; ++tries) {
        Caller caller(host, echo_.address(), Route::relayed);
        if (detail::attempt([&] { caller.exchange(); })) relayed = caller.is_relayed();
      }
    });
    return relayed.value();
  }

  Echo echo_;
  Host host_{echo_.address()};
  std::optional<word::Relay> relay_{std::in_place, echo_.url(), echos_secret()};
};

TEST_F(Relay, CarriesManyClientsOnOneConnectionThoughOneStopsReading) {
  // Its trunk is on the other loop, which is then held up.
  detail::Platform& platform = detail::system_platform();
  std::promise<void> has_stopped, may_go_on;
  const auto stalled = platform.start_urgent_task([&] {
    word::RelayTrunk trunk(platform, detail::system_network(), echos_secret(),
                           word::split_address(echo_.address()),
                           std::bind_front(&detail::Platform::start_urgent_task, &platform));
    while (!trunk.is_back(echo_.address(), platform.now())) platform.sleep_until(platform.now() + 5ms);
    Caller caller([&](detail::Signal& ready) { return trunk.connect(echo_.address(), ready, nullptr); });
    caller.exchange();
    for (int turn = 0; turn < 8; ++turn) caller.send(100'000);
    caller.next_reply();
    has_stopped.set_value();
    may_go_on.get_future().wait();
    caller.forget_one(), caller.expect_echoes();
  });
  has_stopped.get_future().wait();
  const std::size_t before = echo_.connections();
  in_task([&] {
    for (int turn = 0; turn < 8; ++turn) {
      Host other(echo_.address());
      relayed_caller(other);
    }
  });
  may_go_on.set_value();
  EXPECT_LE(echo_.connections(), before + 1);  // A trunk that was slow to answer the large ones is replaced.
}

TEST_F(Relay, IsDoneWithoutOnceItHasEndedOrStopped) {
  relay_.reset();
  EXPECT_FALSE(is_relayed(host_));
  const asio::local::stream_protocol::acceptor stopped(
      RawChannel::context, detail::relay_socket_for(word::split_address(echo_.address())));
  Host other(echo_.address());
  EXPECT_FALSE(is_relayed(other));
}

TEST_F(Relay, ThatLacksTheSecretSaysSoAndIsDoneWithout) {
  std::atomic<bool> has_said = false;
  relay_.emplace(echo_.url(), std::nullopt, [&](const std::string& news) {
    has_said = news.find("a secret is needed") != std::string::npos;
  });
  EXPECT_FALSE(is_relayed(host_));
  EXPECT_TRUE(eventually([&] { return has_said.load(); }));
  relay_.reset();
}

TEST_F(Relay, RefusesAPathAndASecondOfItsKind) {
  EXPECT_THAT(failure_of([&] { word::Relay(echo_.url(), {}); }),
              fails_with(Errc::already_exists, "needs only one"));
  EXPECT_THAT(failure_of([&] { word::Relay("/dev/shm/pool", {}); }),
              fails_with(Errc::invalid_argument, "tcp://"));
}

TEST(BadServer, HarmsNoRelayAndLeavesNoClientBehind) {
  std::mt19937 random(1);
  detail::Platform& platform = detail::system_platform();
  for (int trial = 0; trial < 100; ++trial) {
    server::tcp::acceptor door(RawChannel::context, server::resolve("127.0.0.1:0"));
    const std::string address = detail::text(door.local_endpoint());
    const word::Relay relay("tcp://" + address, std::nullopt);
    RawChannel trunk(door.accept(), word::Side::server);
    trunk.receive();
    trunk.send(word::message(word::Status::ok, std::uint64_t{0}));
    Host host(address, std::nullopt);
    const auto client = platform.start_task([&] {
      while (!host.dialler.relay_is_back(address, platform.now())) platform.sleep_until(platform.now() + 1ms);
      Caller caller(host, address, Route::relayed);
      while (detail::attempt([&] { caller.next_reply(); })) continue;
    });
    EXPECT_EQ(word::Piece::from(trunk.receive()).kind, word::Piece::Kind::open);
    for (int count = 0; count < 20; ++count) {
      word::Bytes piece;
      word::Piece{random() % 3, static_cast<word::Piece::Kind>(count == 0 ? 0 : random() % 4)}.head(piece);
      piece.resize(random() % 20);
      trunk.send(piece);
    }
    trunk.shut();
  }
}

// Submits to enough columns at once that its rows go to a steward.
class RelayedSender {
 public:
  static constexpr int kColumns = 16;

  RelayedSender(const std::string& url, std::string name)
      : table(Table::open(url, {.independent = true}).value()), name_(std::move(name)) {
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

TEST(LateRelay, GetsABusyPeersParcelsAndAgainAfterARestart) {
  FormatOptions format = small_table();
  format.domains = RelayedSender::kColumns;
  format.dead_after = 60s;
  const Served served(format);
  Proxy proxy(served.address());
  RelayedSender sender(proxy.url(), "row");
  const Identity before = sender.table.identity();
  // With no secret only a relay has a trunk, and this is how the first lane of one begins.
  const word::Bytes opening = word::message(word::Framing::Length{3 + sizeof(word::Attach)},
                                            std::uint8_t{1 << 2}, std::uint8_t{0}, word::Verb::attach);
  const std::string_view mark(reinterpret_cast<const char*>(opening.data()), opening.size());
  for (int start = 0; start < 2; ++start) {
    for (int turn = 0; turn < 5; ++turn) sender.write_a_row_to_each();
    const std::size_t heard_before = proxy.overheard().size();
    const word::Relay relay(proxy.url(), std::nullopt);
    EXPECT_TRUE(eventually([&] {
      std::this_thread::sleep_for(100ms);  // So that the proxy keeps all that it hears.
      sender.write_a_row_to_each();
      return proxy.overheard().find(mark, heard_before) != std::string::npos;
    }));
    sender.write_a_row_to_each();
  }
  sender.write_a_row_to_each();
  sender.expect_its_rows_once_and_in_order();
  EXPECT_EQ(sender.table.identity().life, before.life);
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
    sender.emplace(served.url(), detail::text("kept", fault, "-"));
    neighbour.emplace(served.url(), "revoked");
    ASSERT_TRUE(eventually(both_are_relayed));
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
