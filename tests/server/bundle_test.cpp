// The links of several stripes between two machines, on one connection.
#include <gmock/gmock.h>

#include <future>

#include "server/io/sockets.hpp"
#include "server/mirror/servers.hpp"
#include "tests/support/child.hpp"
#include "wire/url.hpp"

namespace fablock::test {
namespace {

namespace server = detail::server;
namespace word = detail::word;
using detail::Intent;
using server::ConnectionId;
using word::Bytes;

// A stripe that echoes on the links that it is called on, and keeps what it hears on its own.
class LinkedStripe : private server::Network::Handler {
 public:
  LinkedStripe(server::Reception& reception, std::uint32_t stripe)
      : sockets_(loop_, reception, stripe), stripe_(stripe) {}
  ~LinkedStripe() override { loop_.stop(); }

  void start() {
    sockets_.listen(*this);
    loop_.start();
  }
  void call(const std::string& address, const std::vector<Bytes>& messages) {
    in_core([&] {
      closed_.reset();
      heard_.clear();
      own_ = sockets_.connect(address, *this);
      for (const Bytes& message : messages) sockets_.send(own_, message);
    });
  }
  void hang_up() {
    in_core([&] { sockets_.close(own_); });
  }
  std::vector<Bytes> await_messages(std::size_t count) {
    std::vector<Bytes> heard;
    eventually([&] {
      in_core([&] { heard = heard_; });
      return heard.size() >= count;
    });
    return heard;
  }
  std::optional<Errc> await_end() {
    std::optional<Errc> closed;
    eventually([&] {
      in_core([&] { closed = closed_; });
      return closed.has_value();
    });
    return closed;
  }

 private:
  void in_core(const server::Step& step) {
    const auto done = std::make_shared<std::promise<void>>();
    loop_.post([&step, done] { step(), done->set_value(); });
    done->get_future().wait();
  }
  void on_message(ConnectionId connection, word::View message) override {
    if (connection != own_) return sockets_.send(connection, word::message(stripe_), message);
    heard_.emplace_back(message.begin(), message.end());
  }
  void on_closed(ConnectionId /*connection*/, const Error& why) override { closed_ = why.code(); }

  server::ThreadedLoop loop_;
  server::Sockets sockets_;
  const std::uint32_t stripe_;
  ConnectionId own_ = 0;
  std::vector<Bytes> heard_;
  std::optional<Errc> closed_;
};

struct LinkedMachine {
  explicit LinkedMachine(std::initializer_list<std::uint32_t> numbers, Intent callers = Intent::write)
      : reception(
            {}, [callers](const server::tcp::socket&) { return callers; }, 1),
        address(detail::text(reception.bind(server::resolve("127.0.0.1:0")))) {
    reception.bundle_links();
    for (const std::uint32_t number : numbers) add(number);
    add(server::Switchboard::kDesk);
    reception.open();
  }
  void add(std::uint32_t number) { stripes.try_emplace(number, reception, number).first->second.start(); }

  server::Reception reception;
  const std::string address;
  std::map<std::uint32_t, LinkedStripe> stripes;
};

Bytes echo_of(std::uint32_t stripe, const Bytes& message) {
  Bytes echo = word::message(stripe);
  word::put_bytes(echo, message);
  return echo;
}

const Bytes kWord{std::byte{7}};

TEST(Bundle, KeepsEachStripesMessagesApartAndInOrder) {
  LinkedMachine one({0, 1, 2}), other({0, 1, 2});
  std::vector<Bytes> messages;
  for (const std::size_t size : {1, 3 << 20, 10, 100'000, 5}) messages.emplace_back(size, std::byte(size));
  for (const std::uint32_t stripe : {0, 1, 2}) one.stripes.at(stripe).call(other.address, messages);
  for (const std::uint32_t stripe : {0, 1, 2}) {
    std::vector<Bytes> echoes;
    std::ranges::transform(messages, std::back_inserter(echoes), std::bind_front(echo_of, stripe));
    EXPECT_TRUE(one.stripes.at(stripe).await_messages(echoes.size()) == echoes) << stripe;
  }
}

TEST(Bundle, EndsOnlyTheLinkOfAStripeThatLeavesAndFindsItWhenItIsBack) {
  LinkedMachine one({0, 1}), other({0, 1});
  LinkedStripe &staying = one.stripes.at(0), &leaving = one.stripes.at(1);
  for (LinkedStripe* stripe : {&staying, &leaving}) {
    stripe->call(other.address, {kWord});
    ASSERT_EQ(stripe->await_messages(1).size(), 1);
  }
  other.stripes.erase(1);
  EXPECT_EQ(leaving.await_end(), Errc::unavailable);
  leaving.call(other.address, {kWord});
  EXPECT_EQ(leaving.await_end(), Errc::not_found);
  other.add(1);
  leaving.call(other.address, {kWord});
  EXPECT_THAT(leaving.await_messages(1), testing::ElementsAre(echo_of(1, kWord)));
  staying.hang_up();
  EXPECT_EQ(other.stripes.at(0).await_end(), Errc::unavailable);
}

TEST(Bundle, EndsAllLinksWithItsMachineAndSaysWhenNothingListens) {
  LinkedMachine one({0, 1});
  auto other = std::make_unique<LinkedMachine>(std::initializer_list<std::uint32_t>{0, 1});
  const std::string address = other->address;
  for (const std::uint32_t stripe : {0, 1}) {
    one.stripes.at(stripe).call(address, {kWord});
    ASSERT_EQ(one.stripes.at(stripe).await_messages(1).size(), 1);
  }
  other.reset();
  for (const std::uint32_t stripe : {0, 1}) EXPECT_EQ(one.stripes.at(stripe).await_end(), Errc::unavailable);
  const server::mirror::LocalPorts unused(1);
  one.stripes.at(0).call(word::parse_url(unused.url())[0][0], {});
  EXPECT_EQ(one.stripes.at(0).await_end(), Errc::not_found);
}

TEST(Bundle, IsRefusedToAUserWhoMayOnlyRead) {
  LinkedMachine one({0}), other({0}, Intent::read);
  one.stripes.at(0).call(other.address, {kWord});
  EXPECT_TRUE(one.stripes.at(0).await_end());
  EXPECT_THAT(one.stripes.at(0).await_messages(0), testing::IsEmpty());
}

}  // namespace
}  // namespace fablock::test
