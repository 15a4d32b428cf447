// Secrets, limits and bad input. In each test a well-behaved client goes on being served.
#include <sys/resource.h>

#include <fstream>
#include <future>
#include <list>
#include <random>

#include "tests/server/fuzz/feed.hpp"
#include "tests/server/proxy.hpp"
#include "tests/server/raw_channel.hpp"
#include "tests/server/served.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using namespace detail::word;
using testing::HasSubstr;
using word::Bytes;

// "ok", or why not.
std::string outcome(View reply) {
  Reader reader(reply);
  const auto status = reader.take<Status>();
  reader.take<std::uint64_t>();
  if (status == Status::redirect) return Redirect::from(reader).reason;
  return status == Status::ok ? "ok" : error_of(status, reader.rest()).what();
}

std::string attach(RawChannel& client, Role role, Life life = 1) {
  Attach attach;
  attach.role = role;
  attach.life = life;
  return outcome(client.ask(message(Verb::attach, attach)));
}

Bytes run_of(std::initializer_list<word::Access> accesses, std::uint64_t number = 1) {
  Bytes run = message(Verb::run);
  RunHead{number, number}.put(run);
  AccessWriter writer;
  for (const word::Access& access : accesses) writer.put(run, access);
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
  const word::Access good{Operation::write, line, 8, ones.data()};
  Bytes cut_short = run_of({good, good});
  cut_short.pop_back();
  const std::vector<std::tuple<Role, Bytes, std::string>> cases{
      {Role::peer, run_of({good, {Operation::read, end - 4, 8}}), "outside stripe"},
      {Role::peer, run_of({good, {Operation::write, ~Address{0} - 3, 8, ones.data()}}), "outside stripe"},
      {Role::peer, run_of({good, {Operation::discard, end - 64, 128}}), "outside stripe"},
      {Role::peer, run_of({good, {Operation::discard, 0, 64}}), "cannot be discarded"},
      {Role::peer,
       run_of({good, {Operation::discard, line, kMaxDiscardBytes}, {Operation::discard, line, 64}}),
       "discard at most"},
      {Role::peer, run_of({good, {Operation::read, 0, kMaxRunBytes}, {Operation::read, 0, 1}}),
       "read at most"},
      {Role::peer, run_of({good, {Operation::read, 0, 0}}), "empty"},
      {Role::peer, cut_short, "cut short"},
      {Role::peer, run_of({good}, 2), "cannot follow run 0"},
      {Role::peer, Bytes(kMaxMessageBytes + 1), "over the limit"},
      {Role::peer, message(Verb::attach, Attach{}), "only once"},
      {Role::observer, run_of({good}), "observer cannot write"},
      {Role::control, run_of({good}), "kind of connection"},
      {Role::control, message(Verb::revoke, Seat{9}, Ended{.life = 1}), "only 9 seats"},
      {Role::control, message(Verb::read_revocations, ~Seat{0}, Seat{2}), "only 9 seats"},
      {Role::control, message(Verb::next_written, Address{64}, Address{0}), "outside stripe"},
      {Role::control, message(Verb::next_written, end - 1, end + 1), "outside stripe"},
      {Role::control, message(Verb::next_written, ~Address{0}, Address{8}), "outside stripe"},
      {Role::control, message(Verb::next_written, Address{64}), "cut short"},
      {Role::control, message(Verb::begin_restore, std::uint64_t{1}), "no request"},
      {Role::control, message(Verb::find_damage, std::uint64_t{0}), "no request"},
      {Role::control, message(std::uint8_t{99}), "no request 99"}};
  for (const auto& [role, request, cause] : cases) {
    RawChannel client(served.address());
    ASSERT_EQ(attach(client, role), "ok");
    EXPECT_THAT(outcome(client.ask(request)), HasSubstr(cause));
    client.await_end();
  }
  EXPECT_EQ(read_word(*pool->observe(), line), 0);
  expect_service(served.url());
}

TEST(Stranger, ThatSpeaksAnotherProtocolOrNoneIsDropped) {
  const Served served;
  RawChannel browser(served.address()), mute(served.address());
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
  std::list<RawChannel> flood;
  for (std::size_t made = 0; made < server::Reception::kMaxStrangers + 300; ++made)
    flood.emplace_back(server.address());
  expect_service(server.url());
  EXPECT_TRUE(guard.unlock());
  const std::filesystem::path descriptors = text("/proc/", server.child().pid(), "/fd");
  EXPECT_TRUE(eventually([&] {
    return std::distance(std::filesystem::directory_iterator(descriptors), {}) <
           std::ptrdiff_t{server::Reception::kMaxStrangers + 50};
  }));
}

TEST(Connections, OfPeersPastTheLimitAreTurnedAwayUntilOneEnds) {
  const Served served(small_table(), {.memory = true, .max_connections = 2});
  served.pool();  // The server has started.
  const auto newcomer = [&] {
    RawChannel client(served.address());
    return attach(client, Role::peer);
  };
  std::list<RawChannel> peers;
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(attach(peers.emplace_back(served.address()), Role::peer), "ok");
  EXPECT_THAT(newcomer(), HasSubstr("limit of 2 connections"));
  for (RawChannel& peer : peers) EXPECT_EQ(outcome(peer.ask(run_of({}, 0))), "ok");
  peers.pop_back();
  EXPECT_TRUE(eventually([&] { return newcomer() == "ok"; }));
}

TEST(Connections, RevokedPeersKeepNewcomersOut) {
  const Served served(small_table(), {.memory = true, .max_connections = 4});
  const std::shared_ptr<Pool> pool = served.pool();
  std::list<RawChannel> paused, newcomers;
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(attach(paused.emplace_back(served.address()), Role::peer), "ok");
  revoke_fully(*pool, 0, 1);
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(eventually([&] {
      if (attach(newcomers.emplace_back(served.address()), Role::peer, 2) == "ok") return true;
      newcomers.pop_back();
      return false;
    }));
  }
}

TEST(Connections, OfReadersMakeWayForOperatorsAndComeBackWhenNeeded) {
  const Served served(small_table(), {.memory = true, .max_connections = 8});
  const Table table = served.table();
  Guard guard = table.domain("held")->lock().value();
  std::vector<std::shared_ptr<Pool>> pools;
  std::vector<std::unique_ptr<Fabric>> readers;
  for (int count = 0; count < 20; ++count) {
    readers.push_back(pools.emplace_back(served.pool())->observe());
    read_word(*readers.back(), 0);
  }
  EXPECT_TRUE(guard.check());
  revoke_fully(*served.pool(), table.identity().seat, table.identity().life);
  for (const auto& reader : readers) EXPECT_EQ(read_word(*reader, data_line(*pools[0], 1 << 20)), 0);
}

// The child asks, so that the socket is that user's.
std::string outcome_for_user(uid_t user, const std::string& address, Role role) {
  const int refused =
      Child([&] {
        asio::io_context own;
        RawChannel::Socket socket(own);
        if (setgid(user) != 0 || setuid(user) != 0) return 2;
        socket.connect(server::resolve(address));
        RawChannel client(std::move(socket), Side::client);
        const std::string said = attach(client, role);
        return said == "ok" ? 0 : said.find("may not read and write") != std::string::npos ? 1 : 2;
      }).wait();
  return refused == 0 ? "ok" : refused == 1 ? "refused" : "failed";
}

TEST(Loopback, GivesAnotherUserNoMoreThanTheFileDoes) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can connect as another user";
  constexpr uid_t kNobody = 65534;
  const TemporaryRegion region;
  ServerProcess server({region.path(), "--memory"});
  expect_service(server.url());
  const auto outcome_with = [&](uid_t owner, gid_t group, mode_t mode, Role role = Role::administrator) {
    EXPECT_EQ(chown(region.path().c_str(), owner, group) + chmod(region.path().c_str(), mode), 0);
    return outcome_for_user(kNobody, server.address(), role);
  };
  EXPECT_EQ(outcome_with(0, 0, 0600), "refused");
  EXPECT_EQ(outcome_with(0, 0, 0664), "refused");
  EXPECT_EQ(outcome_with(0, 0, 0660, Role::observer), "refused");
  EXPECT_EQ(outcome_with(0, 0, 0664, Role::observer), "ok");
  EXPECT_EQ(outcome_with(0, 0, 0664, Role::peer), "refused");
  EXPECT_EQ(outcome_with(0, kNobody, 0660), "ok");
  EXPECT_EQ(outcome_with(0, 0, 0666), "ok");
  EXPECT_EQ(outcome_with(kNobody, 0, 0600), "ok");
}

#ifndef FABLOCK_SANITIZED  // They cannot live with a limit on memory.
TEST(PassingShortage, OfMemoryThreadsOrDescriptorsOnlyHoldsAServerUp) {
  const TemporaryRegion region;
  ServerProcess server({region.path()});
  const auto pool = open_pool(server.url(), {});
  const auto fabric = pool->attach(0, 1);
  const std::vector<std::uint64_t> block((8 << 20) / sizeof(std::uint64_t), 7);
  Address next = data_line(*pool, 1 << 20);
  for (const auto resource : {RLIMIT_AS, RLIMIT_NPROC, RLIMIT_NOFILE}) {
    rlimit usual{};
    ASSERT_EQ(prlimit(server.child().pid(), resource, nullptr, &usual), 0);
    const rlimit none{0, usual.rlim_max};
    ASSERT_EQ(prlimit(server.child().pid(), resource, &none, nullptr), 0);
    RawChannel newcomer(server.address());
    std::atomic<bool> newcomers_turn = false;  // A caller that is silent through a slow store is dropped.
    const std::jthread relief([&] {
      std::this_thread::sleep_for(300ms);
      prlimit(server.child().pid(), resource, &usual, nullptr);
      newcomers_turn = true;
    });
    auto attached = std::async(std::launch::async, [&] {
      eventually([&] { return newcomers_turn.load(); });
      return attach(newcomer, Role::observer);
    });
    fabric->store(next, std::as_bytes(std::span(block)));
    fabric->complete();
    newcomers_turn = true;
    EXPECT_EQ(attached.get(), "ok");
    EXPECT_EQ(read_word(*pool->observe(), std::exchange(next, next + (8 << 20))), 7);
  }
}
#endif

std::uint64_t peak_memory_kib(pid_t process) {
  std::ifstream status(text("/proc/", process, "/status"));
  std::uint64_t peak = 0;
  for (std::string key; status >> key && key != "VmHWM:";) continue;
  status >> peak;
  return peak;
}

// Each request of a few bytes asks for 256 KiB, and the client sends them until it is dropped.
TEST(ClientThatNeverReads, IsDroppedWhileMemoryStaysFlat) {
  const TemporaryRegion region;
  ServerProcess server({region.path()});
  expect_service(server.url());
  [[maybe_unused]] const std::uint64_t before = peak_memory_kib(server.child().pid());
  RawChannel deaf(server.address());
  ASSERT_EQ(attach(deaf, Role::observer), "ok");
  const Bytes request = run_of({{Operation::read, 0, kMaxRunBytes}}, 0);
  std::size_t asked = 0;
  std::jthread pest([&] {
    while (deaf.send(request)) ++asked;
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
  EXPECT_THAT(
      failure_of([&] { const StripeServer server({.region = region.path(), .listen = "0.0.0.0:0"}); }),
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

TEST_F(SharedSecret, IsNotEnoughForALoneServerBeyondLoopback) {
  const TemporaryRegion region;
  EXPECT_THAT(failure_of([&] {
                const StripeServer server(
                    {.region = region.path(), .listen = "0.0.0.0:0", .secret_file = file_with(kSecret)});
              }),
              fails_with(Errc::invalid_argument, "--unmirrored"));
  EXPECT_TRUE(Table::open(region.path()));
}

TEST_F(SharedSecret, MakesAStreamUselessIfAlteredRepeatedOrFromAnotherConnection) {
  const Secret secret = read_secret(file_with(kSecret));
  const auto drain = [](Framing& end) {
    const View output = end.output();
    Bytes bytes(output.begin(), output.end());
    end.sent(bytes.size());
    return bytes;
  };
  // Gives what a server makes of the bytes that `tamper` makes of its client's first message.
  const auto reception = [&](const std::function<Bytes(Bytes)>& tamper) {
    Framing client(Side::client, secret), server(Side::server, secret);
    for (int round = 0; round < 3; ++round) server.receive(drain(client)), client.receive(drain(server));
    client.send(message(Verb::run));
    return failure_of([&] { server.receive(tamper(drain(client))), server.take_message().value(); });
  };
  Bytes earlier;
  EXPECT_EQ(reception([&](const Bytes& sent) { return earlier = sent; }), "no failure");
  EXPECT_THAT(reception([&](const Bytes&) { return earlier; }), fails_with(Errc::unavailable));
  EXPECT_THAT(reception([](Bytes sent) { return sent.back() ^= std::byte{1}, sent; }),
              fails_with(Errc::unavailable));
  EXPECT_THAT(reception([](Bytes sent) { return put_bytes(sent, Bytes(sent)), sent; }),
              fails_with(Errc::unavailable));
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
