// What batches cost over a network, and what only servers can do to them, in virtual time.
#include "fabric/batch_stream.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"
#include "tests/fabric/batches.hpp"

namespace fablock::test {
namespace {

using testing::Pair;

constexpr Duration kRoundTrip = 2ms;

struct Networked {
  explicit Networked(const sim::ServerOptions& servers, std::uint64_t seed = 1)
      : world({.seed = seed, .servers = servers}) {
    world.make_pool(kTwoStripes);
    ann = world.start_process().pool()->attach(0, 1);
    for (std::uint32_t stripe = 0; stripe < 2; ++stripe) {
      streams.push_back(open_stream(*ann, stripe));
      EXPECT_EQ(post(stripe, 0).wait({}), WaitEnd::done);
    }
  }

  BatchTicket post(std::uint32_t stripe, std::uint64_t word, const BatchTicket& after = {}) {
    AccessBatch batch(kTwoStripes, stripe);
    put(batch, place(0, stripe), word);
    return streams[stripe]->post(batch, {&after, 1});
  }
  // Of a chain of batches, each of which names the one before. They go to so many stripes in turn.
  double round_trips_of(std::uint32_t batches, std::uint32_t stripes) {
    const Time start = world.now();
    BatchTicket last;
    for (std::uint32_t number = 0; number < batches; ++number) last = post(number % stripes, number, last);
    EXPECT_EQ(last.wait({}), WaitEnd::done);
    return std::chrono::duration<double>(world.now() - start) / kRoundTrip;
  }
  // Writes a volatile word, and gives the one that it replaced, and then what post() has written.
  std::pair<std::uint64_t, std::uint64_t> exchange_relaxed(std::uint64_t word) {
    AccessBatch batch(kTwoStripes, 0);
    const ReadSlot before = batch.read_volatile(place(1), 8), committed = batch.read_relaxed(place(0), 8);
    batch.fence();
    put_volatile(batch, place(1), word);
    EXPECT_EQ(streams[0]->post(batch).wait({}), WaitEnd::done);
    return {word_in(batch, before), word_in(batch, committed)};
  }

  sim::World world;
  std::unique_ptr<Fabric> ann;
  std::vector<std::shared_ptr<BatchStream>> streams;
};

TEST(BatchesOverANetwork, ShareARoundTripOnOneStreamAndTakeOneEachAcrossStreams) {
  Networked net({.round_trip = kRoundTrip, .memory = true});
  const double one = net.round_trips_of(1, 1);
  EXPECT_LT(one, 1.2);
  EXPECT_LT(net.round_trips_of(16, 1), 1.2);
  EXPECT_NEAR(net.round_trips_of(16, 2), 16 * one, 1.5);
}

TEST(BatchesOverANetwork, LandOnceAndInOrderWhileLeadersDie) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Networked net({.round_trip = kRoundTrip, .mirrors = 3, .judged = true}, seed);
    std::uint64_t landed = 0;
    net.world.run_for(2s);
    sim::Server& victim = net.world.servers().leader(0);
    net.world.at(net.world.now() + std::chrono::microseconds(net.world.random(20'000)),
                 [&] { victim.kill(); });
    std::array<BatchTicket, 16> tickets;
    for (std::uint64_t pass = 1; pass <= 200; ++pass) {
      ASSERT_EQ(tickets[pass % 16].wait({.silence = 5s}), WaitEnd::done) << seed;
      const std::uint64_t committed = read_word(net.world.memory(), place(0));
      ASSERT_GE(committed, std::max(landed, pass - std::min<std::uint64_t>(pass, 16))) << seed;
      landed = committed;
      tickets[pass % 16] = net.post(0, pass);
      net.world.run_for(250us);
    }
    EXPECT_FALSE(victim.running());
    EXPECT_EQ(tickets[200 % 16].wait({}), WaitEnd::done);
    EXPECT_EQ(read_word(net.world.memory(), place(0)), 200) << seed;
  }
}

TEST(BatchesOverANetwork, OfAStewardDrainABacklogInAFewCommits) {
  Networked net({.round_trip = 10 * kRoundTrip, .mirrors = 3});
  const std::unique_ptr<Fabric> steward = net.world.start_process().pool()->attach(office_seat(0), 1);
  const std::shared_ptr<BatchStream> stream = open_stream(*steward, 0);
  AccessBatch pass(kTwoStripes, 0);
  pass.write(place(0), pattern(200'000, 0));
  const auto time_of = [&](int passes) {
    const Time start = net.world.now();
    BatchTicket last;
    while (passes-- > 0) last = stream->post(pass);
    EXPECT_EQ(last.wait({}), WaitEnd::done);
    return net.world.now() - start;
  };
  time_of(1);
  EXPECT_LT(time_of(20) / 1ms, 3 * time_of(1) / 1ms);
}

TEST(RelaxedBatches, WaitForNoDiskAndShowNoWriteThatDoes) {
  for (const std::uint32_t mirrors : {1, 3}) {
    Networked net({.round_trip = kRoundTrip, .mirrors = mirrors});
    net.exchange_relaxed(1);
    for (std::uint32_t mirror = 0; mirror < mirrors; ++mirror)
      net.world.servers().server(0, mirror).stall_disk_for(1s);
    const BatchTicket write = net.post(0, 7);
    net.world.run_for(500ms);
    const Time start = net.world.now();
    EXPECT_THAT(net.exchange_relaxed(2), Pair(1, 0));
    EXPECT_LT(net.world.now() - start, 1.2 * kRoundTrip);
    EXPECT_EQ(write.wait({}), WaitEnd::done);
    EXPECT_THAT(net.exchange_relaxed(3), Pair(2, 7));
  }
}

TEST(RelaxedBatches, ChangeNoDiskAndTheirLinesGoOnceNobodyUsesThem) {
  Networked net({.round_trip = kRoundTrip});
  net.world.run_for(5s);
  const std::uint64_t changes = net.world.servers().server(0).disk().changes();
  for (std::uint64_t word = 1; word <= 5; ++word) {
    EXPECT_EQ(net.exchange_relaxed(word).first, word - 1);
    net.world.run_for(server::FrontEnd::kVolatileIdle - 1s);
  }
  net.world.run_for(server::FrontEnd::kVolatileIdle + 1s);
  EXPECT_EQ(net.exchange_relaxed(6).first, 0);
  EXPECT_EQ(net.world.servers().server(0).disk().changes(), changes);
}

TEST(RelaxedBatches, SoonLeaveALeaderThatHasLostTheOtherMirrorsAndFindBlankLines) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Networked net({.round_trip = kRoundTrip, .mirrors = 3}, seed);
    net.world.run_for(2s + std::chrono::milliseconds(net.world.random(200)));
    net.exchange_relaxed(1);
    sim::Servers& servers = net.world.servers();
    for (std::uint32_t mirror = 0; mirror < 3; ++mirror)
      servers.wires().cut(servers.leader(0).machine(), servers.server(0, mirror).machine(), 1h);
    const Time start = net.world.now();
    while (net.exchange_relaxed(1).first != 0) ASSERT_LT(net.world.now() - start, 450ms) << seed;
  }
}

TEST(BatchesOverANetwork, HearOfAFullDiskBeforeItCostsTheLife) {
  Networked net({.round_trip = kRoundTrip});
  net.world.run_for(5s);
  auto& disk = net.world.servers().server(0).disk();
  disk.set_capacity(disk.stored_bytes() + (2 << 20));
  net.world.run_for(5s);
  net.ann->expedite();  // Heartbeats bring the news.
  read_word(*net.ann, 0);
  net.world.run_for(1s);

  AccessBatch fresh(kTwoStripes, 0), old(kTwoStripes, 0);
  for (std::size_t page = 1; page <= 1000; ++page) put(fresh, place(64 * page), 1);
  for (std::size_t line = 0; line < 64; ++line) put(old, place(line), 1);
  EXPECT_EQ(net.streams[0]->reserve(fresh, {.deadline = net.world.now()}), WaitEnd::deadline);
  EXPECT_THAT(attempt([&] { net.streams[0]->reserve(fresh, {}); }), FailsWith(Errc::no_space, "stripe 0"));
  EXPECT_EQ(net.streams[0]->reserve(old, {}), WaitEnd::done);
  EXPECT_EQ(net.streams[0]->post(old).wait({}), WaitEnd::done);
  EXPECT_THAT(attempt([&] { return net.streams[0]->post(fresh).wait({}); }), FailsWith(Errc::revoked));
}

// No allowance has so many pages, and a question would outlast the deadline.
TEST(BatchesOverANetwork, AskForNoRoomInThePagesThatTheyContinue) {
  Networked net({.round_trip = kRoundTrip});
  const auto reserve_at_once = [&](std::size_t line, bool continues) {
    net.ann->expedite();
    read_word(*net.ann, 0);
    net.world.run_for(10s);
    AccessBatch batch(kTwoStripes, 0);
    for (int write = 0; write < 100'000; ++write) {
      put(batch, place(line), 1);
      if (continues) batch.note_that_write_continues();
    }
    return net.streams[0]->reserve(batch, {.deadline = net.world.now()});
  };
  EXPECT_EQ(reserve_at_once(65, /*continues=*/true), WaitEnd::done);
  EXPECT_EQ(reserve_at_once(65, /*continues=*/false), WaitEnd::deadline);
  EXPECT_EQ(reserve_at_once(64, /*continues=*/true), WaitEnd::deadline);
}

TEST(BatchesOverANetwork, FollowOnlyThoseOfTheirOwnLifeWhoseTicketsOutliveIt) {
  Networked net({.round_trip = kRoundTrip});
  std::unique_ptr<Fabric> bob = net.world.start_process().pool()->attach(1, 1);
  AccessBatch empty(kTwoStripes, 1);
  const BatchTicket foreign = open_stream(*bob, 1)->post(empty);
  EXPECT_THAT(attempt([&] { net.post(0, 1, foreign); }), FailsWith(Errc::invalid_argument, "own life"));
  bob.reset();
  EXPECT_THAT(attempt([&] { return foreign.poll(); }), FailsWith(Errc::revoked, "closed"));
}

}  // namespace
}  // namespace fablock::test
