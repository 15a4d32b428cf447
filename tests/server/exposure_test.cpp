// Secrets, limits and bad input. In each test a well-behaved client goes on being served.
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <fstream>
#include <list>
#include <random>

#include "fabric/word/endpoint.hpp"
#include "server/guests.hpp"
#include "tests/server/fuzz/feed.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using namespace detail::word;
using testing::HasSubstr;
using word::Bytes;

// Speaks the protocol by hand.
class RawClient {
 public:
  explicit RawClient(const std::string& address) { socket_.connect(resolve(address).found.front()); }

  void attach(Role role) {
    write(framing_.greeting());
    while (!framing_.take_greeting()) fill();
    Attach attach;
    attach.role = role;
    attach.life = 1;
    ASSERT_EQ(ask(message(Verb::attach, attach)), "ok");
  }

  Bytes wrapped(View request) {
    Bytes stream;
    framing_.wrap(request, stream);
    return stream;
  }

  // False once the server has dropped the connection.
  bool write(View bytes) {
    std::error_code code;
    asio::write(socket_, asio::buffer(bytes.data(), bytes.size()), code);
    return !code;
  }

  std::string ask(View request) { return write(wrapped(request)), reply(); }

  std::string reply() {
    std::optional<View> frame;
    while (!(frame = framing_.take_message())) fill();
    Reader reader(*frame);
    const auto status = reader.take<Status>();
    reader.take<std::uint64_t>();
    return status == Status::ok ? "ok" : error_of(status, reader.rest()).what();
  }

  void await_end() {
    std::error_code ended;
    std::string rest;
    asio::read(socket_, asio::dynamic_buffer(rest), ended);
  }

 private:
  void fill() {
    const std::span<std::byte> space = framing_.space();
    framing_.received(socket_.read_some(asio::buffer(space.data(), space.size())));
  }

  static inline asio::io_context context_;
  tcp::socket socket_{context_};
  Framing framing_{Side::client, std::nullopt};
};

Bytes run_of(std::initializer_list<word::Access> accesses) {
  Bytes run = message(Verb::run);
  for (const word::Access& access : accesses) put_access(run, access);
  return run;
}

void expect_service(const std::string& url, const OpenOptions& options = {}) {
  EXPECT_TRUE(Table::open(url, options)->domain("orders")->lock());
}

TEST(BadRequest, IsRefusedByNameAndChangesNothing) {
  const Served served;
  const auto pool = served.pool();
  const Address line = data_line(*pool, 0), end = pool->spec().size();
  const Bytes ones(8, std::byte{1});
  const word::Access good{line, 8, ones.data()};
  Bytes cut_short = run_of({good, good});
  cut_short.pop_back();
  const std::vector<std::tuple<Role, Bytes, std::string>> cases{
      {Role::peer, run_of({good, {end - 4, 8}}), "outside stripe"},
      {Role::peer, run_of({good, {~Address{0} - 3, 8, ones.data()}}), "outside stripe"},
      {Role::peer, run_of({good, {0, kMaxRunBytes}, {0, 1}}), "at most 65536"},
      {Role::peer, run_of({good, {0, 0}}), "empty"},
      {Role::peer, cut_short, "cut short"},
      {Role::peer, message(Verb::run, std::uint8_t{3}), "neither a read nor a write"},
      {Role::peer, Bytes(kMaxMessageBytes + 1), "over the limit"},
      {Role::peer, message(Verb::attach, Attach{}), "only once"},
      {Role::observer, run_of({good}), "observer cannot write"},
      {Role::control, run_of({good}), "kind of connection"},
      {Role::control, message(Verb::revoke, Seat{8}, Ended{.life = 1}), "only 8 seats"},
      {Role::control, message(Verb::read_revocations, ~Seat{0}, Seat{2}), "only 8 seats"},
      {Role::control, message(Verb::next_written, Address{64}, Address{0}), "outside stripe"},
      {Role::control, message(Verb::next_written, end - 1, end + 1), "outside stripe"},
      {Role::control, message(Verb::next_written, ~Address{0}, Address{8}), "outside stripe"},
      {Role::control, message(Verb::next_written, Address{64}), "cut short"},
      {Role::control, message(Verb::begin_restore, std::uint64_t{1}), "no request"},
      {Role::control, message(std::uint8_t{99}), "no request 99"}};
  for (const auto& [role, request, cause] : cases) {
    RawClient client(served.address());
    client.attach(role);
    EXPECT_THAT(client.ask(request), HasSubstr(cause));
    client.await_end();
  }
  EXPECT_EQ(read_word(*pool->observe(), line), 0);
  expect_service(served.url());
}

TEST(Stranger, ThatSpeaksAnotherProtocolOrNoneIsDropped) {
  const Served served;
  RawClient browser(served.address()), mute(served.address());
  browser.write(std::as_bytes(std::span("GET / HTTP/1.1\r\n")));
  browser.await_end();
  expect_service(served.url());
  mute.await_end();
}

TEST(Flood, OfConnectionsCostsOnlyStrangersTheirPlace) {
  const TemporaryRegion region;
  ServerProcess server({region.path(), "--memory"});
  const Table table = Table::open(server.url()).value();
  Guard guard = table.domain("held")->lock().value();
  std::list<RawClient> flood;
  for (std::size_t made = 0; made < Guests::kMaxStrangers + 300; ++made) flood.emplace_back(server.address());
  expect_service(server.url());
  EXPECT_TRUE(guard.unlock());
  const std::filesystem::path descriptors = text("/proc/", server.child().pid(), "/fd");
  EXPECT_TRUE(eventually([&] {
    return std::distance(std::filesystem::directory_iterator(descriptors), {}) <
           std::ptrdiff_t{Guests::kMaxStrangers + 50};
  }));
}

TEST(Connections, PastTheLimitAreRefusedUntilOneEnds) {
  const Served served(small_table(), {.memory = true, .max_connections = 2});
  const auto first = served.pool();
  auto second = served.pool();
  EXPECT_THAT(failure_of([&] { served.pool(); }), fails_with(Errc::refused, "limit of 2 connections"));
  EXPECT_EQ(first->revoked_through(0), 0);
  second.reset();
  EXPECT_TRUE(eventually([&] { return failure_of([&] { served.pool(); }) == "no failure"; }));
}

std::uint64_t peak_memory_kib(pid_t process) {
  std::ifstream status(text("/proc/", process, "/status"));
  std::uint64_t peak = 0;
  for (std::string key; status >> key && key != "VmHWM:";) continue;
  status >> peak;
  return peak;
}

// Each request of 14 bytes asks for 64 KiB, and the client sends them until it is dropped.
TEST(ClientThatNeverReads, IsDroppedWhileMemoryStaysFlat) {
  const TemporaryRegion region;
  ServerProcess server({region.path()});
  expect_service(server.url());
  [[maybe_unused]] const std::uint64_t before = peak_memory_kib(server.child().pid());
  RawClient deaf(server.address());
  deaf.attach(Role::observer);
  const Bytes request = deaf.wrapped(run_of({{0, kMaxRunBytes}}));
  std::size_t asked = 0;
  std::jthread pest([&] {
    while (deaf.write(request)) ++asked;
  });
  expect_service(server.url());
  pest.join();
  EXPECT_GT(asked * kMaxRunBytes, std::size_t{1} << 28);
#ifndef FABLOCK_SANITIZED  // Their own bookkeeping grows with every allocation.
  EXPECT_LT(peak_memory_kib(server.child().pid()) - before, 8 << 10);
#endif
}

class SharedSecret : public testing::Test {
 protected:
  std::string file_with(const std::string& content) {
    std::string path = folder.file(std::to_string(files++));
    std::ofstream(path, std::ios::binary) << content;
    return path;
  }

  std::string opening_with(const std::string& secret_file) const {
    return failure_of([&] { Table::open(served.url(), {.secret_file = secret_file}).value(); });
  }

  static constexpr const char* kSecret = "correct horse battery staple";
  TemporaryFolder folder;
  int files = 0;
  Served served{small_table(), {.secret_file = file_with(kSecret), .memory = true}};
};

TEST_F(SharedSecret, IsNeededToListenBeyondLoopback) {
  const TemporaryRegion region;
  EXPECT_THAT(failure_of([&] { const Server server({.region = region.path(), .listen = "0.0.0.0:0"}); }),
              fails_with(Errc::invalid_argument, "needs a secret"));
  EXPECT_TRUE(Table::open(region.path()));
}

TEST_F(SharedSecret, MustMatchHoweverAnEditorSavedIt) {
  EXPECT_EQ(opening_with(file_with(text("\xef\xbb\xbf", kSecret, "\r\n"))), "no failure");
  EXPECT_THAT(opening_with(file_with("incorrect horse battery staple")),
              fails_with(Errc::refused, "different secrets"));
  EXPECT_THAT(opening_with(""), fails_with(Errc::refused, "a secret is needed"));
  EXPECT_THAT(opening_with(file_with("short\n")), fails_with(Errc::invalid_argument, "16 to 4096 bytes"));
  EXPECT_THAT(opening_with(folder.file("missing")), HasSubstr("cannot read the secret file"));
}

TEST_F(SharedSecret, IsNotGivenUpForAServerThatHasNone) {
  const Served open;
  EXPECT_THAT(failure_of([&] { open_pool(open.url(), {.secret_file = file_with(kSecret)}); }),
              fails_with(Errc::refused, "the other has none"));
}

TEST_F(SharedSecret, AndTheDataNeverCrossTheWire) {
  Proxy proxy(served.address());
  const Table table = Table::open(proxy.url(), {.secret_file = file_with(kSecret)}).value();
  table.domain("payroll")->lock()->write(0, std::as_bytes(std::span("confidential"))).value();
  const std::string overheard = proxy.overheard();
  EXPECT_GT(overheard.size(), 1000);
  for (const char* secret : {kSecret, "payroll", "confidential"})
    EXPECT_THAT(overheard, testing::Not(HasSubstr(secret)));
}

TEST_F(SharedSecret, MakesAFrameUselessIfAlteredRepeatedOrFromAnotherConnection) {
  const Secret secret = read_secret(file_with(kSecret));
  const auto hand = [](Framing& to, View bytes) {
    std::memcpy(to.space().data(), bytes.data(), bytes.size());
    to.received(bytes.size());
  };
  Framing client(Side::client, secret), server(Side::server, secret), other(Side::server, secret);
  hand(client, server.greeting());
  for (Framing* end : {&server, &other}) hand(*end, client.greeting());
  for (Framing* end : {&client, &server, &other}) ASSERT_TRUE(end->take_greeting());
  Bytes frame;
  client.wrap(message(Verb::run), frame);
  const auto reception = [&](Framing end, std::initializer_list<Bytes> frames) {
    return failure_of([&] {
      for (const Bytes& sent : frames) hand(end, sent), end.take_message().value();
    });
  };
  Bytes altered = frame;
  altered[4] ^= std::byte{1};
  EXPECT_EQ(reception(server, {frame}), "no failure");
  EXPECT_THAT(reception(server, {altered}), fails_with(Errc::refused));
  EXPECT_THAT(reception(server, {frame, frame}), fails_with(Errc::refused));
  EXPECT_THAT(reception(other, {frame}), fails_with(Errc::refused));
}

void mutate(Bytes& stream, std::mt19937_64& chance) {
  const auto place = [&] { return stream.begin() + static_cast<std::ptrdiff_t>(chance() % stream.size()); };
  switch (chance() % 5) {
    case 0:
      *place() ^= static_cast<std::byte>(1U << (chance() % 8));
      break;
    case 1: {
      const auto first = place();
      std::fill(first, first + std::min<std::ptrdiff_t>(stream.end() - first, 1 << (chance() % 4)),
                std::byte{0xff});
      break;
    }
    case 2:
      stream.erase(place());
      break;
    case 3:
      stream.insert(place(), static_cast<std::byte>(chance()));
      break;
    default:
      *place() = static_cast<std::byte>(chance() % 9);
  }
}

// A server either answers or refuses. It never crashes, hangs or buffers without limit.
TEST(FrameParser, SurvivesMutatedConversationsCutUpAnyhow) {
  Feeder feeder;
  const std::vector<Bytes> examples = Feeder::examples();
  for (const Bytes& example : examples) ASSERT_GE(feeder.feed(example, 1), 2);
  std::mt19937_64 chance(1);
  std::map<std::size_t, int> streams_by_replies;
  for (int round = 0; round < 5000; ++round) {
    Bytes stream = examples[chance() % examples.size()];
    for (std::uint64_t changes = 1 + chance() % 3; changes > 0; --changes) mutate(stream, chance);
    ++streams_by_replies[feeder.feed(stream, 1 + chance() % 300)];
  }
  for (std::size_t replies = 0; replies <= 4; ++replies)
    EXPECT_GT(streams_by_replies[replies], 10) << replies;
}

}  // namespace
}  // namespace fablock::test
