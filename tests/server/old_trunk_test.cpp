// What a server puts up with from a relay of format 5.
#include <poll.h>

#include <asio/read.hpp>
#include <random>
#include <set>

#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

namespace server = detail::server;
namespace word = detail::word;
using server::OldTrunkHead;
using server::tcp;
using word::Bytes;

// It answers each message with a megabyte, if the message asks for that.
class Trunks : public testing::Test, public server::Network::Handler {
 public:
  static constexpr std::uint8_t kWantsNothing = 0, kWantsMuch = 1;

  Trunks() {
    sockets_.listen(*this);
    loop_.start();
    reception_.open();
  }
  void TearDown() override { loop_.stop(); }  // Its threads call this object until then.

  // A greeting and a first message.
  static Bytes opening(std::uint8_t wish) {
    word::Framing framing(word::Side::client, std::nullopt);
    framing.send(word::message(wish));
    return {framing.output().begin(), framing.output().end()};
  }

  std::string address() const { return detail::text(address_); }
  tcp::socket call() {
    tcp::socket socket(RawChannel::context);
    socket.connect(address_);
    return socket;
  }
  tcp::socket begin_trunk() {
    tcp::socket trunk = call();
    asio::write(trunk, asio::buffer(server::kOldTrunkMagic));
    skip(trunk, word::Framing::kGreetingBytes);
    return trunk;
  }
  static Bytes piece(std::uint32_t lane, OldTrunkHead::Kind kind, word::View data = {}) {
    Bytes bytes = word::message(OldTrunkHead{lane, kind, static_cast<std::uint16_t>(data.size())});
    std::ranges::copy(data, word::extend(bytes, data.size()));
    return bytes;
  }
  static void send(tcp::socket& socket, const Bytes& bytes) {
    std::error_code hung_up;
    asio::write(socket, asio::buffer(bytes.data(), bytes.size()), hung_up);
  }
  static void skip(tcp::socket& socket, std::size_t size) {
    std::vector<char> bytes(size);
    asio::read(socket, asio::buffer(bytes));
  }
  // Gives the lane's next piece, or with `kind` its next of that kind. Empty if the trunk ends or hangs
  // first.
  static std::optional<OldTrunkHead::Kind> hear(tcp::socket& trunk, std::uint32_t lane,
                                                OldTrunkHead::Kind kind = {}) {
    for (OldTrunkHead head{}; has_news(trunk);) {
      std::error_code ended;
      asio::read(trunk, asio::buffer(&head, sizeof head), ended);
      if (ended) break;
      if (head.kind == OldTrunkHead::kData) skip(trunk, head.size);
      if (head.lane == lane && (kind == OldTrunkHead::Kind{} || head.kind == kind)) return head.kind;
    }
    return std::nullopt;
  }
  static bool ends(auto& socket) {
    std::error_code ended;
    for (std::array<char, 4096> bytes; !ended && has_news(socket);)
      socket.read_some(asio::buffer(bytes), ended);
    return static_cast<bool>(ended);
  }

  // Pieces that are mostly within the rules, with one byte changed.
  static Bytes nearly_pieces(std::mt19937& random) {
    Bytes bytes;
    for (std::uint32_t count = 0, lanes = 1; count < 40; ++count) {
      const auto lane = static_cast<std::uint32_t>(random() % (lanes + 1));
      const std::array choices{
          piece(lane, OldTrunkHead::kData, opening(random() % 2)),
          piece(lane, OldTrunkHead::kData, Bytes(random() % (1 << random() % 17), std::byte{})),
          word::message(OldTrunkHead{lane, OldTrunkHead::kCredit, random() % 8 == 0}),
          piece(lane + 1, OldTrunkHead::kClose)};
      const bool opens = random() % 4 == 0;
      word::put_bytes(bytes,
                      opens ? piece(lanes++, OldTrunkHead::kOpen) : choices[random() % choices.size()]);
    }
    bytes[random() % bytes.size()] ^= static_cast<std::byte>(random());
    bytes.resize(1 + random() % bytes.size());
    return bytes;
  }

  std::atomic<std::size_t> clients_ = 0;  // They have been heard, and have not gone.

 private:
  static bool has_news(auto& socket) {
    pollfd awaited{socket.native_handle(), POLLIN, 0};
    return poll(&awaited, 1, 60'000) > 0;
  }
  void on_message(server::ConnectionId connection, word::View message) override {
    heard_.insert(connection);
    clients_ = heard_.size();
    if (std::ranges::equal(message, word::message(kWantsMuch)))
      sockets_.send(connection, Bytes(1 << 20, std::byte{}));
  }
  void on_closed(server::ConnectionId connection, const Error& /*why*/) override {
    heard_.erase(connection);
    clients_ = heard_.size();
  }

  std::set<server::ConnectionId> heard_;
  server::Reception reception_{std::nullopt, [](const tcp::socket&) { return detail::Intent::write; }, 2};
  const tcp::endpoint address_ = reception_.bind(server::resolve("127.0.0.1:0"));
  server::ThreadedLoop loop_;
  server::Sockets sockets_{loop_, reception_};
};

TEST_F(Trunks, StrangerFillsServersMemory) {
  const Bytes wrong_greeting(word::Framing::kGreetingBytes, std::byte{'x'});
  tcp::socket stranger = begin_trunk();
  send(stranger, piece(1, OldTrunkHead::kOpen));
  send(stranger, piece(1, OldTrunkHead::kData, Bytes(2000, std::byte{})));
  EXPECT_EQ(hear(stranger, 1), OldTrunkHead::kClose);
  const std::uint32_t one_too_many = server::OldTrunk::kMaxLanesOfAStranger + 1;
  for (std::uint32_t lane = 2; lane <= one_too_many; ++lane) send(stranger, piece(lane, OldTrunkHead::kOpen));
  EXPECT_EQ(hear(stranger, one_too_many), OldTrunkHead::kClose);
  send(stranger, piece(0, OldTrunkHead::kData, wrong_greeting));
  EXPECT_TRUE(ends(stranger));

  tcp::socket known = begin_trunk();
  send(known, piece(0, OldTrunkHead::kData, opening(kWantsNothing)));
  send(known, piece(1, OldTrunkHead::kOpen));
  send(known, piece(1, OldTrunkHead::kData, wrong_greeting));
  EXPECT_TRUE(hear(known, 1, OldTrunkHead::kClose));
  send(known, piece(0, OldTrunkHead::kClose));
  EXPECT_TRUE(ends(known));
}

TEST_F(Trunks, AStrangerThatKeepsOpeningLanesIsDroppedLikeAnyOther) {
  tcp::socket stranger = begin_trunk();
  std::uint32_t lane = 0;
  EXPECT_TRUE(eventually([&] {
    std::this_thread::sleep_for(100ms);
    const Bytes opens = piece(++lane, OldTrunkHead::kOpen);
    return ::send(stranger.native_handle(), opens.data(), opens.size(), MSG_NOSIGNAL) < 0;
  }));
}

TEST_F(Trunks, OutlastMoreClientsThanTheyHaveLanes) {
  tcp::socket trunk = begin_trunk();
  trunk.set_option(tcp::no_delay(true));
  send(trunk, piece(0, OldTrunkHead::kData, opening(kWantsNothing)));
  for (std::uint32_t lane = 1; lane <= server::OldTrunk::kMaxLanes + 64; ++lane) {
    send(trunk, piece(lane, OldTrunkHead::kOpen));
    send(trunk, piece(lane, OldTrunkHead::kClose));
    ASSERT_TRUE(lane % 64 != 0 || hear(trunk, lane, OldTrunkHead::kClose));
  }
}

TEST_F(Trunks, SilentCallersStrandRelayedRows) {
  tcp::socket trunk = begin_trunk();
  send(trunk, piece(0, OldTrunkHead::kData, opening(kWantsNothing)));
  ASSERT_TRUE(eventually([&] { return clients_ == 1; }));
  // These are as silent as connections would be, and take no descriptors.
  for (std::uint32_t lane = 1; lane <= server::Reception::kMaxStrangers + 1; ++lane)
    send(trunk, piece(lane, OldTrunkHead::kOpen));
  EXPECT_EQ(hear(trunk, server::Reception::kMaxStrangers + 1), OldTrunkHead::kData);
}

TEST_F(Trunks, ReaderFillsServersMemory) {
  tcp::socket trunk = begin_trunk();
  send(trunk, piece(0, OldTrunkHead::kData, opening(kWantsNothing)));
  send(trunk, piece(1, OldTrunkHead::kOpen));
  send(trunk, piece(1, OldTrunkHead::kData, opening(kWantsMuch)));
  ASSERT_TRUE(hear(trunk, 1, OldTrunkHead::kClose));
  EXPECT_TRUE(eventually([&] { return clients_ == 1; }));
}

TEST_F(Trunks, NoBytesFromARelayHarmAServerOrLeaveAClientBehind) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    tcp::socket trunk = begin_trunk();
    if (trial % 4 != 0) send(trunk, piece(0, OldTrunkHead::kData, opening(kWantsMuch)));
    ASSERT_TRUE(trial % 4 == 0 || hear(trunk, 0));
    send(trunk, nearly_pieces(random));
    shutdown(trunk.native_handle(), SHUT_WR);
    ASSERT_TRUE(ends(trunk)) << trial;
  }
  EXPECT_TRUE(eventually([&] { return clients_ == 0; }));
}

TEST_F(Trunks, ThatBreaksTheRulesIsDroppedAndHarmsNobody) {
  const word::View magic = std::as_bytes(std::span(server::kOldTrunkMagic));
  for (const OldTrunkHead wrong :
       {OldTrunkHead{5, OldTrunkHead::kOpen}, OldTrunkHead{0, OldTrunkHead::kCredit, 49},
        OldTrunkHead{0, OldTrunkHead::Kind{}}}) {
    RawChannel trunk(address());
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
    bytes.resize(1 + random() % bytes.size());
    tcp::socket trunk = call();
    send(trunk, bytes);
    shutdown(trunk.native_handle(), SHUT_WR);
    ASSERT_TRUE(ends(trunk)) << trial;
  }
  tcp::socket known = begin_trunk();
  send(known, piece(0, OldTrunkHead::kData, opening(kWantsMuch)));
  EXPECT_EQ(hear(known, 0), OldTrunkHead::kData);
}

}  // namespace
}  // namespace fablock::test
