// How often senders send, and when they watch an office.
#include "submit/paths/tick.hpp"

#include <set>

#include "fablock/submit.hpp"
#include "submit/paths/steward_signs.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Tick;
using detail::Time;

constexpr Time kStart = Time{} + 10s;

// A link that always has rows, and whose answers all take that long.
int packets_in_a_second(Tick& tick, Duration round_trip, Time from = kStart) {
  int packets = 0;
  for (Time now = from; now < from + 1s; now = tick.next_send(now), ++packets) {
    tick.note_packet(now, /*has_rows=*/true);
    tick.note_answer(round_trip);
  }
  return packets;
}

TEST(SendersTick, AServerGetsAboutAsManyPacketsFromAnyCrowd) {
  for (const std::uint32_t senders : {8, 64, 256, 1024}) {
    Tick tick(100us);
    tick.note_senders(senders);
    const std::uint32_t in_all = senders * packets_in_a_second(tick, 100us);
    EXPECT_GT(in_all, 10'000) << senders;
    EXPECT_LT(in_all, 40'000) << senders;
  }
}

TEST(SendersTick, AQuietLinkInACrowdSendsAndPollsWithNoWait) {
  Tick tick(1ms);
  tick.note_senders(1024);
  EXPECT_LE(tick.next_send(), kStart);
  tick.note_packet(kStart, /*has_rows=*/true);
  EXPECT_LE(tick.next_poll(kStart), kStart + 1ms);
}

TEST(SendersTick, LateAnswersSlowALinkDownUntilTheyEndButDistanceDoesNot) {
  Tick tick(100us);
  tick.note_senders(64);
  EXPECT_GT(packets_in_a_second(tick, 20ms), 240);
  EXPECT_LT(packets_in_a_second(tick, 40ms, kStart + 1s), 60);
  packets_in_a_second(tick, 20ms, kStart + 2s);
  EXPECT_GT(packets_in_a_second(tick, 20ms, kStart + 3s), 240);
}

TEST(SendersTick, ANewLeaderIsNotPolledAsLateAsTheSlowOneBefore) {
  Tick tick(2ms);
  tick.note_term(1);
  for (Time sent = kStart - 9s; sent < kStart - 1s; sent += 50ms)
    tick.note_verdict(sent, sent + 200ms, sent + 202ms);
  tick.note_packet(kStart, /*has_rows=*/true);
  tick.note_term(1);
  EXPECT_GT(tick.next_poll(kStart), kStart + 100ms);
  const Duration length = tick.length();
  tick.note_term(2);
  EXPECT_LT(tick.next_poll(kStart), kStart + length);
  EXPECT_EQ(tick.length(), length);
}

// A host's links all send at once, and a parcel waits for the steps of the steward and of the polls.
TEST(SendersTick, ACrowdKeepsItsStepUntilAServerFallsBehind) {
  const auto packets_with = [](Duration round_trip, Duration wait) {
    Tick tick(2ms);
    tick.note_senders(256);
    tick.note_answer(2ms);
    for (Time sent = kStart - 9s; sent < kStart - wait; sent += 50ms)
      tick.note_verdict(sent, sent + wait - round_trip, sent + wait);
    packets_in_a_second(tick, round_trip);
    return packets_in_a_second(tick, round_trip, kStart + 1s);
  };
  EXPECT_GT(packets_with(14ms, 60ms), 80);
  EXPECT_LT(packets_with(30ms, 60ms), 30);
  EXPECT_LT(packets_with(14ms, 200ms), 30);
}

TEST(SendersTick, APeersLinksComeToSendTogether) {
  std::array<Tick, 4> ticks;
  std::multimap<Time, Tick*> due;
  for (int link = 0; Tick & tick : ticks) {
    tick.note_senders(60 + link);
    due.emplace(kStart + link++ * 1ms, &tick);
  }
  std::set<Time> wake_ups;
  for (int packet = 0; packet < 1000; ++packet) {
    const auto [now, tick] = *due.begin();
    due.erase(due.begin());
    wake_ups.insert(now);
    tick->note_packet(now, /*has_rows=*/true);
    due.emplace(tick->next_send(now), tick);
  }
  EXPECT_LT(wake_ups.size(), 300);
}

// They share nothing but the clock. Each starts at another time, and wakes a little late.
TEST(SendersTick, AHostsBusyPeersSendOnOneGridWhateverTheirWaits) {
  constexpr Duration kStep = 12ms;
  for (int peer = 0; peer < 8; ++peer) {
    Tick tick((1 + 2 * peer) * 1ms);
    tick.note_senders(249 + peer);
    Time now = kStart + peer * 1700us;
    for (int packet = 0; packet < 100; ++packet) {
      tick.note_packet(now, /*has_rows=*/true);
      const Time due = tick.next_send(now - kStep);
      if (packet > 50) {
        ASSERT_EQ(due.time_since_epoch() % kStep, 0ms) << peer;
        ASSERT_LT(due - now, kStep) << peer;
      }
      now = std::max(now, due) + 300us;
    }
  }
}

// Its host is short of cores, and then its steward stalls, so that it has no credit for more rows.
TEST(SendersTick, ALinkStaysOnTheGridWhenItWakesLateOrOnlyPolls) {
  constexpr Duration kStep = 12ms;
  Tick tick(8ms);
  tick.note_senders(256);
  Time now = kStart + 700us;
  for (int packet = 0; packet < 200; ++packet) {
    const bool stalled = packet >= 100;
    tick.note_packet(now, /*has_rows=*/!stalled);
    const Time due = tick.next_send(stalled ? kStart : now - kStep);
    if (packet > 20) {
      ASSERT_EQ(due.time_since_epoch() % kStep, 0ms) << packet;
      ASSERT_GT(due, now) << packet;
    }
    now = std::max(now, due) + (packet > 20 && packet % 7 == 0 ? 29ms : 300us);
  }
}

TEST(SendersTick, ACrowdsFirstRowFindsItsLinkConnected) {
  StewardScene scene{{.servers = sim::ServerOptions{.has_steward = true}},
                     {.peers = 20, .domains = 4, .size = 256 << 20, .dead_after = 2s}};
  scene.start_steward();
  std::vector<Table> crowd;
  while (crowd.size() < detail::kCrowd) crowd.push_back(scene.world.start_process().open().value());
  sim::Process& process = scene.world.start_process();
  const Table table = process.open().value();
  const Column column(table.domain("x", kPage).value());
  const Receipts receipts(table);
  scene.world.run_for(1500ms);
  const std::uint64_t before = scene.world.servers().wires().calls(process.number());
  ASSERT_TRUE(column.submit(bytes("first"))->wait().value());
  EXPECT_EQ(scene.stewards.front().counts().rows, 1);
  EXPECT_EQ(scene.world.servers().wires().calls(process.number()), before);
}

TEST(SendersTick, NobodyWatchesAStewardThatBeatsAndACrowdComesSlowlyToOneThatStops) {
  StewardScene scene{{.servers = sim::ServerOptions{}}, {.peers = 64, .domains = 4, .size = 256 << 20}};
  std::vector<detail::StewardSigns> senders(64);
  const auto watchers_after_poll = [&](Duration time, std::uint32_t beats) {
    const std::array lines{detail::encode_heartbeat(scene.map, {.life = 16, .count = beats, .lease = 50ms}),
                           detail::Line{0, 0, 0, 0, 0, senders.size()}};
    scene.world.run_for(time);
    return std::ranges::count_if(senders, [&](detail::StewardSigns& signs) {
      signs.see(scene.map, std::as_bytes(std::span(lines)), scene.world.now(),
                scene.owner.process.platform());
      return signs.call_for_a_look(scene.world.now());
    });
  };
  EXPECT_EQ(watchers_after_poll(1ms, 1), 0);
  EXPECT_EQ(watchers_after_poll(1s, 2), 0);
  const auto first = watchers_after_poll(25ms, 2);
  EXPECT_GT(first, 0);
  EXPECT_LT(first, 20);
  EXPECT_EQ(watchers_after_poll(75ms, 2), 64);
  EXPECT_EQ(watchers_after_poll(1ms, 3), 0);
}

}  // namespace
}  // namespace fablock::test
