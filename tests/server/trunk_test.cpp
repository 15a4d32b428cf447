// The connections that carry all of a process's links to a server's process.
#include "tests/server/echo.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using word::Bytes;
using word::Piece;
using word::Route;

// A process with two stripes.
class Trunk : public testing::Test {
 protected:
  Trunk() { first_.start(), second_.start(); }
  void TearDown() override { first_.stop(), second_.stop(); }

  const std::shared_ptr<EchoProcess> process_ = std::make_shared<EchoProcess>();
  Echo first_{process_, 0}, second_{process_, 1};
  Host host_{first_.address()};
};

TEST_F(Trunk, CarriesEveryLinkToEveryStripeOfAProcessAndOutlastsThem) {
  in_task([&] {
    for (int round = 0; round < 3; ++round) {
      std::list<Caller> callers;
      for (std::uint32_t link = 0; link < 8; ++link)
        callers.emplace_back(host_, (link % 2 == 0 ? first_ : second_).address(), Route::direct, link % 2)
            .exchange();
    }
  });
  EXPECT_EQ(first_.connections(), 1);
  EXPECT_EQ(second_.connections(), 0);
  EXPECT_TRUE(eventually([&] { return first_.clients == 0 && second_.clients == 0; }));
}

TEST_F(Trunk, ReachesAnyStripeByOnePort) {
  in_task([&] { Caller(host_, first_.address(), Route::direct, 1).exchange(); });
}

TEST_F(Trunk, LeavesAnAbsentStripeToItsOwnPortsButOnlyIfThatWasMeant) {
  in_task([&] {
    EXPECT_EQ(Caller(host_, first_.address(), Route::direct, 7).next_reply().position, 0);
    EXPECT_THAT(failure_of([&] { Caller(host_, second_.address(), Route::direct, 7).next_reply(); }),
                fails_with(Errc::unavailable, "closed"));
  });
}

TEST_F(Trunk, AnswersOneStripesParcelsThoughAnotherHasStalled) {
  const Bytes parcel = word::message(word::Verb::relaxed_run, 1);
  in_task([&] {
    Caller sound(host_, first_.address(), Route::direct), stalled(host_, first_.address(), Route::direct, 1);
    for (int tick = 0; tick < 20; ++tick) {
      sound.send(parcel), stalled.send(parcel);
      sound.expect_echoes();
      if (tick < 10) stalled.expect_echoes();
      if (tick == 9) second_.stop();
    }
  });
}

TEST_F(Trunk, GoesOnWhenTheServerEndsOneLane) {
  in_task([&] {
    Caller kept(host_, first_.address(), Route::direct), refused(host_, first_.address(), Route::direct);
    refused.send(1);
    refused.expect_echoes();
    EXPECT_THAT(failure_of([&] { refused.exchange(); }), fails_with(Errc::unavailable, "closed"));
    kept.exchange();
  });
  EXPECT_EQ(first_.connections(), 1);
}

TEST_F(Trunk, CarriesManyWindowsOnOneLaneWhileAnotherIsNotRead) {
  constexpr std::size_t kLarge = 200'000, kCount = 3 * word::kLaneWindow / kLarge;
  in_task([&] {
    first_.pauses_newcomers = true;
    Caller unread(host_, first_.address(), Route::direct);
    unread.expect_echoes();
    first_.pauses_newcomers = false;
    Caller busy(host_, first_.address(), Route::direct);
    for (std::size_t turn = 0; turn < kCount; ++turn) unread.send(kLarge), busy.send(kLarge);
    busy.expect_echoes();
  });
  EXPECT_EQ(first_.connections(), 1);
}

TEST_F(Trunk, ThatFallsSilentIsReplaced) {
  Proxy proxy(first_.address());
  in_task([&] {
    std::optional<Caller> stranded(std::in_place, host_, proxy.address(), Route::direct);
    stranded->exchange();
    proxy.forget();
    stranded->send(100);
    detail::system_platform().sleep_until(detail::system_platform().now() + 150ms);
    Caller(host_, proxy.address(), Route::direct).exchange();
    stranded.reset();
    // The proxy's port is not the server's, so the server's other ports may mean anything here.
    Caller(host_, second_.address(), Route::direct, 1).exchange();
  });
  EXPECT_EQ(first_.connections(), 2);
  EXPECT_EQ(second_.connections(), 1);
  proxy.heal();
  EXPECT_TRUE(eventually([&] { return first_.clients == 0; }));
}

TEST_F(Trunk, IsMadeAheadToAFollowerAndAgainWhenThatReturns) {
  // Nobody else takes a port of that address while it is away.
  std::optional<Echo> follower(std::in_place, echos_secret(), "127.0.77.1:0");
  follower->start();
  const std::string address = follower->address();
  in_task([&] { host_.dialler.prepare_for_failover(0, {address}, Route::direct); });
  ASSERT_TRUE(eventually([&] { return follower->connections() == 1; }));
  follower.emplace(echos_secret(), address).start();
  EXPECT_TRUE(eventually([&] { return follower->connections() == 1; }));
}

Bytes piece(word::LaneNumber lane, Piece::Kind kind, word::View body = {}) {
  Bytes bytes;
  Piece{lane, kind}.head(bytes);
  word::put_bytes(bytes, body);
  return bytes;
}

Bytes opening(word::LaneNumber lane) {
  Bytes body;
  word::put_text(body, "");
  word::put_bytes(body, attach_to(0));
  return piece(lane, Piece::Kind::open, body);
}

TEST(BadTrunk, ThatSendsWithNoCreditIsDropped) {
  Echo echo(std::nullopt);
  echo.pauses_newcomers = true;
  echo.start();
  RawChannel trunk(echo.address());
  trunk.ask(word::trunk_hello());
  trunk.send(opening(1));
  ASSERT_TRUE(eventually([&] { return echo.clients == 1; }));
  for (int turn = 0; turn < 7; ++turn)
    trunk.send(piece(1, Piece::Kind::message, Bytes(word::kLaneWindow / 5)));
  trunk.await_end();
  EXPECT_TRUE(eventually([&] { return echo.clients == 0; }));
}

TEST(BadTrunk, HarmsNoServerAndLeavesNoClientBehind) {
  Echo echo(std::nullopt);
  echo.start();
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    RawChannel trunk(echo.address());
    trunk.ask(word::trunk_hello());
    for (word::LaneNumber count = 0, lanes = 0; count < 30; ++count) {
      const word::LaneNumber lane = random() % (lanes + 1);
      const auto kind = random() % 8;
      Bytes bytes = kind < 2    ? opening(lanes++)
                    : kind == 2 ? piece(lane, Piece::Kind::close)
                                : piece(lane, Piece::Kind::message, Bytes(1 + random() % 4));
      if (random() % 16 == 0) bytes[random() % bytes.size()] ^= static_cast<std::byte>(random());
      if (random() % 32 == 0) bytes.resize(random() % bytes.size());
      trunk.send(bytes);
    }
  }
  Host host(echo.address(), std::nullopt);
  in_task([&] { Caller(host, echo.address(), Route::direct).exchange(); });
  EXPECT_TRUE(eventually([&] { return echo.clients == 0; }));
}

TEST(OldServer, ThatRefusesATrunkIsCalledWithNone) {
  word::Machines machines;
  asio::ip::tcp::acceptor door(RawChannel::context, server::resolve("127.0.0.1:0"));
  const std::string address = detail::text(door.local_endpoint());
  detail::Platform& platform = detail::system_platform();
  word::Trunks trunks(platform, detail::system_network(), std::nullopt, machines,
                      std::bind_front(&detail::Platform::start_task, &platform));
  in_task([&] { trunks.find(address, 0); });
  RawChannel old(door.accept(), word::Side::server);
  EXPECT_EQ(old.receive(), word::trunk_hello());
  old.send(word::refusal({Errc::refused, "no such request"}));
  EXPECT_TRUE(eventually([&] { return !machines.takes_trunks(address, platform.now()); }));
  EXPECT_TRUE(machines.takes_trunks(address, platform.now() + 2min));
}

}  // namespace
}  // namespace fablock::test
