// What became of a row is still known after it has been dropped, whatever has happened since.
#include "column/spilled_cuts.hpp"
#include "column/token.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kColumnBytes = 16 * kPage;

// Each appends a row of several lines, and dies with the lock.
void crash_holders(Scene& scene, int count) {
  for (int i = 0; i < count; ++i) {
    Peer& victim = scene.join();
    Guard guard = victim.column("x").domain().lock().value();
    append(guard, bytes(pattern(150))).value();
    victim.process.kill();
    scene.revoke(victim);
    scene.world.run_for(5ms);
  }
}

Token token_of_a_lost_row(Scene& scene, Peer& peer) {
  Guard guard = peer.column("x").domain().lock().value();
  Draft draft(guard, bytes("lost"));
  scene.revoke(peer);
  const Receipt receipt = draft.commit();
  EXPECT_EQ(receipt.outcome, Outcome::unknown);
  return receipt.token;
}

// Drops the rows, and gives those of them that are no crashed holder's.
Texts consume(const Column& column) {
  Guard guard = column.domain().lock().value();
  Texts rows = read_to_the_end([&](const Range& range) { return read_rows(guard, range); });
  truncate(guard).value();
  std::erase(rows, pattern(150));
  return rows;
}

struct TwoTokens {
  explicit TwoTokens(const FormatOptions& options = table_of_four()) : scene(1, options) {}

  void expect_both_known() {
    EXPECT_EQ(settle(ann.table, kept).value(), Outcome::committed);
    EXPECT_EQ(settle(ann.table, lost).value(), Outcome::not_committed);
  }
  void expect_no_guess() {
    for (const Token& token : {kept, lost}) EXPECT_TRUE(settle(ann.table, token).is(Errc::truncated));
  }

  Scene scene;
  Peer& ann = scene.join();
  Column column = ann.column("x", kColumnBytes);
  Token kept = column.append(bytes("kept")).token;
  Token lost = token_of_a_lost_row(scene, scene.join());
};

TEST(Cuts, TokenLostAfterTruncation) {
  TwoTokens two;
  for (int crashes = 0; crashes < 12; ++crashes) {
    crash_holders(two.scene, 1);
    consume(two.column);
    two.expect_both_known();
  }
}

TEST(Cuts, AnOwnerMayDieAtEveryStepOfSpillingOne) {
  for (const sim::Fate fate : kFates) {
    at_every_step([&](std::uint64_t step) {
      TwoTokens two;
      crash_holders(two.scene, 3);
      Peer& victim = two.scene.join();
      const Column column = victim.column("x");
      const bool struck =
          two.scene.crash(victim, step, fate, [&] { std::ignore = column.append(bytes("row")); });
      crash_holders(two.scene, 2);
      consume(two.column);
      two.expect_both_known();
      return struck;
    });
  }
}

TEST(Cuts, ALostLineOfThemLeadsToNoGuess) {
  TwoTokens two;
  crash_holders(two.scene, 8);
  consume(two.column);
  detail::Fabric& memory = two.scene.world.memory();
  const detail::DomainEntry entry = two.scene.entry("x");
  const detail::Layout& layout = two.scene.world.layout();
  const detail::AddressRange spill =
      detail::spilled_cuts_in({memory, layout, entry}, read_line(memory, head_line(layout, entry.index)));
  ASSERT_EQ(spill.end - spill.begin, 7 * detail::kLineBytes);
  for (detail::Address at = spill.begin; at < spill.end; at += detail::kLineBytes) {
    const detail::Line whole = detail::read_line(memory, at);
    detail::write_line(memory, at, {});
    EXPECT_TRUE(settle(two.ann.table, two.kept).is(Errc::truncated));
    const Result<Outcome> lost = settle(two.ann.table, two.lost);
    EXPECT_TRUE(lost.is(Errc::truncated) || *lost == Outcome::not_committed);
    detail::write_line(memory, at, whole);
  }
  two.expect_both_known();
}

TEST(Cuts, HaveHalfOfASmallRedoArea) {
  TwoTokens two({.peers = 4, .domains = 256, .size = 16 << 20, .dead_after = 20ms});
  crash_holders(two.scene, 20);
  consume(two.column);
  two.expect_both_known();
}

TEST(Cuts, PastTheHorizonThereIsNoGuess) {
  TwoTokens two({.peers = 4, .domains = 20, .size = 1 << 20, .dead_after = 20ms});
  for (int round = 0; round < 10; ++round) {
    crash_holders(two.scene, 5);
    consume(two.column);
  }
  two.expect_no_guess();
}

TEST(Cuts, PastTheHorizonAPlaceInsideALaterRowIsNoDamage) {
  TwoTokens two({.peers = 4, .domains = 20, .size = 1 << 20, .dead_after = 20ms});
  crash_holders(two.scene, 50);
  ++two.lost.position;  // As if it had been the second row of its commit.
  two.expect_both_known();
}

TEST(Doubts, SubmittedRowEndsUnknown) {
  at_every_step([](std::uint64_t step) {
    Scene scene(1, table_of_four());
    Peer& ann = scene.join();
    const Column mine = ann.column("x", kColumnBytes), other = scene.join().column("x");
    ann.process.at_step(
        step, [&] { ann.process.pause(); }, "task");
    auto submitted = ann.process.async([&] { return mine.submit(bytes("row"))->wait().value(); });
    EXPECT_TRUE(scene.world.run_until([&] { return submitted.done() || ann.process.paused(); }));
    if (submitted.done()) return false;
    scene.revoke(ann);
    crash_holders(scene, 5);
    Texts rows = consume(other);
    ann.process.resume();
    EXPECT_TRUE(submitted.get());
    for (const std::string& row : consume(other)) rows.push_back(row);
    EXPECT_THAT(rows, ElementsAre("row"));
    return true;
  });
}

TEST(Tokens, SettleKeepsLock) {
  sim::World world({.servers = {{.round_trip = 4ms, .memory = true}}});
  world.format({.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
  const Table table = world.start_process().open().value();
  const Column column(table.domain("x", 1 << 20).value());
  const Receipt receipt = column.submit(std::vector(5000, bytes("row")))->wait().value();
  // An offer to that hold which it never took, so that every row is looked at.
  const Token token = detail::token_of_offer(receipt.token, {.name = 1});
  const auto began = world.now();
  EXPECT_EQ(settle(table, token).value(), Outcome::not_committed);
  EXPECT_LT(world.now() - began, 100ms);
}

TEST(Tokens, OfAnOfferKeepEveryFieldAtItsLargest) {
  const Token hold{~0ULL, kMaxDomains, (1ULL << 42) - 1, (1ULL << 48) - 1, detail::kMaxPosition};
  const detail::Trail trail{kMaxPeers - 1, (1ULL << detail::Trail::kCountBits) - 2};
  const Token token = detail::token_of_offer(hold, {detail::offer_name(~0ULL), trail, true});
  EXPECT_EQ(detail::hold_in(token), hold);
  const detail::Offered offer = detail::offer_in(token).value();
  EXPECT_EQ(offer.name, detail::offer_name(~0ULL));
  EXPECT_EQ(offer.trail.value().sender, trail.sender);
  EXPECT_EQ(offer.trail.value().count, trail.count);
  EXPECT_TRUE(offer.follows);
}

// The server falls silent at every step of a commit and of its settling, for longer than any one call waits.
TEST(Doubts, SubmitUnknownAfterServerPause) {
  for (const bool revoked : {false, true}) {
    at_every_step([&](std::uint64_t step) {
      sim::World world({.servers = {{.memory = true}}});
      world.format({.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 10s});
      sim::Process& process = world.start_process();
      const Table table = process.open().value();
      const Column column(table.domain("x", kPage).value());
      const detail::Address record =
          world.layout()
              .domain(detail::find_domain(world.memory(), world.layout(), "x").value().index)
              .record();
      const auto paused = std::make_shared<bool>(false);
      const auto pause_later = [&process, &world, step, paused] {
        process.at_step(
            step,
            [&world, paused] {
              if (!std::exchange(*paused, true)) world.servers().server(0).pause_for(2600ms);
            },
            "fablock-task");
      };
      if (revoked) {
        process.at_mark("submit.settles", pause_later);
        process.at_mark("submit.granted", [&] {
          process.before_write(record, [&] { process.revoke(), process.sleep_for(5ms); });
        });
      } else {
        pause_later();
      }
      const Submission submission = column.submit(bytes("row")).value();
      EXPECT_TRUE(submission.wait(20s).value());
      const bool struck = std::exchange(*paused, true);
      world.run_for(3s);
      while (column.bounds().is(Errc::revoked)) world.run_for(1ms);
      EXPECT_THAT(rows_unlocked(column), ElementsAre("row"));
      return struck;
    });
  }
}

}  // namespace
}  // namespace fablock::test
