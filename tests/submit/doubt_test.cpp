// What became of a row is still known after it has been dropped, whatever has happened since.
#include "catalogue/offer_space.hpp"
#include "column/spilled_cuts.hpp"
#include "column/token.hpp"
#include "offer/outbox.hpp"
#include "offer/ruling.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/serving.hpp"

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
  explicit TwoTokens(const FormatOptions& options = table_with_offers()) : scene(1, options) {}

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
    Scene scene(1, table_with_offers());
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

// Two senders' rows share a commit, so that one's place is not the tail.
TEST(Doubts, OfferInDoubtSettlesAsCorrupt) {
  at_every_step([](std::uint64_t step) {
    Scene scene(1, table_with_offers());
    Serving cast(scene, kColumnBytes);
    cast.start();
    const std::array submissions{cast.offer("a"), cast.other.submit(bytes("b")).value()};
    EXPECT_TRUE(submissions[1].wait(100us).is(Errc::timeout));
    cast.sender.process.pause();
    cast.bystander.process.pause();
    sim::Process& holder = cast.holder.process;
    const auto armed = std::make_shared<bool>(true);
    holder.at_step(
        step,
        [&holder, armed] {
          if (*armed) holder.kill(sim::Fate::landed), holder.revoke();
        },
        "task");
    cast.resume();
    *armed = false;
    crash_holders(scene, 4);
    cast.sender.process.resume();
    cast.bystander.process.resume();
    for (const Submission& submission : submissions) EXPECT_TRUE(submission.wait(1s).value());
    EXPECT_THAT(consume(scene.join().column("x")), testing::UnorderedElementsAre("first", "a", "b"));
    return !holder.alive();
  });
}

// Every seat is taken, so a newcomer gets the sender's.
class Verdicts : public testing::TestWithParam<bool> {
 protected:
  Verdicts() { cast.start(); }

  static bool lands() { return GetParam(); }
  static Outcome outcome() { return lands() ? Outcome::committed : Outcome::not_committed; }

  // It is never cut short, so only the verdict can tell. A parcel that is spoilt gets none.
  void end_the_hold() {
    if (!lands())
      detail::write_line(scene.world.memory(), map().ring(cast.holder.table.identity().seat, seat), {});
    cast.resume();
    scene.world.run_for(5ms);
  }

  // The holder commits a row that this peer offers.
  void reuse_the_slot(Peer& peer) {
    const Column column = peer.column("x");
    const std::uint64_t before = append_counts(peer.table).offered;
    cast.start();
    const Submission submission = column.submit(bytes("later")).value();
    EXPECT_TRUE(submission.wait(100us).is(Errc::timeout));
    cast.resume();
    EXPECT_TRUE(submission.wait().value());
    EXPECT_EQ(append_counts(peer.table).offered, before + 1);
  }

  void let_a_newcomer_use_the_seat() {
    scene.revoke(cast.sender);
    scene.world.run_for(5ms);
    Peer& newcomer = scene.join();
    ASSERT_EQ(newcomer.table.identity().seat, seat);
    reuse_the_slot(newcomer);
    newcomer.process.kill();
    scene.revoke(newcomer);
  }

  Token time_out() {
    const Receipt receipt = cast.sent.append(bytes("row"), 1ms);
    EXPECT_EQ(receipt.outcome, Outcome::unknown);
    return Token::parse(receipt.token.to_string()).value();
  }

  Result<Outcome> settle_after_a_truncation(const Token& token) {
    cast.other.append(bytes("last")).value();
    EXPECT_EQ(std::ranges::count(consume(cast.other), "row"), lands() ? 1 : 0);
    return settle(cast.bystander.table, token);
  }

  detail::MailboxMap map() {
    const detail::Layout& layout = scene.world.layout();
    return {layout, detail::offer_space(scene.world.memory(), layout, 0), {}};
  }

  Scene scene{1, {.peers = 3, .domains = 8, .size = 8 << 20, .dead_after = 20ms}};
  Serving cast{scene, kColumnBytes};
  const detail::Seat seat = cast.sender.table.identity().seat;
};

INSTANTIATE_TEST_SUITE_P(Landed, Verdicts, testing::Bool());

TEST_P(Verdicts, TimedOutAppendNeverSettles) {
  const Token token = time_out();
  end_the_hold();
  reuse_the_slot(cast.sender);
  EXPECT_EQ(settle_after_a_truncation(token).value(), outcome());
}

TEST_P(Verdicts, OutlastASenderThatDied) {
  const Token token = time_out();
  cast.sender.process.kill();
  end_the_hold();
  EXPECT_EQ(settle_after_a_truncation(token).value(), outcome());
  let_a_newcomer_use_the_seat();
  consume(cast.other);
  EXPECT_EQ(settle(cast.bystander.table, token).value(), outcome());
}

TEST_P(Verdicts, OnePauseLeavesSubmissionUnknown) {
  const Submission submission = cast.offer("row");
  cast.sender.process.pause();
  end_the_hold();
  let_a_newcomer_use_the_seat();
  Texts rows = consume(cast.other);
  cast.sender.process.resume();
  EXPECT_TRUE(submission.wait(1s).value());
  for (const std::string& row : consume(cast.other)) rows.push_back(row);
  EXPECT_EQ(std::ranges::count(rows, "row"), 1);
}

TEST_P(Verdicts, ThatHaveBeenWipedLeadToNoGuess) {
  const Token token = time_out();
  end_the_hold();
  reuse_the_slot(cast.sender);
  scene.world.memory().discard(map().ring(seat, seat), map().ring_bytes());
  EXPECT_TRUE(settle_after_a_truncation(token).is(Errc::truncated));
}

TEST(NewLives, LeaveAMailboxAloneWhileItsHolderMayAnswerTheLastOne) {
  Scene scene(1, {.peers = 3, .domains = 8, .size = 8 << 20, .dead_after = 20ms});
  Serving cast(scene, kColumnBytes);
  cast.start();
  const Token token = cast.sent.append(bytes("row"), 1ms).token;
  cast.sender.process.kill();
  scene.revoke(cast.sender);
  Peer& newcomer = scene.join();
  const Submission later = newcomer.column("x").submit(bytes("later")).value();
  EXPECT_TRUE(later.wait(1ms).is(Errc::timeout));
  cast.resume();
  EXPECT_TRUE(later.wait().value());
  EXPECT_EQ(append_counts(newcomer.table).offered, 0U);
  const bool landed = std::ranges::count(consume(cast.other), "row") == 1;
  EXPECT_EQ(settle(cast.bystander.table, token).value(),
            landed ? Outcome::committed : Outcome::not_committed);
}

// A sender has died with a row in doubt, which was committed and has been dropped.
class DeadSendersVerdicts : public testing::Test {
 protected:
  DeadSendersVerdicts() {
    cast.start();
    const detail::Seat holder = cast.holder.table.identity().seat;
    token = cast.sent.append(bytes("row"), 1ms).token;
    cast.sender.process.kill();
    cast.resume();
    EXPECT_THAT(consume(cast.other), ElementsAre("first", "row"));
    const detail::Layout& layout = scene.world.layout();
    verdicts =
        detail::MailboxMap(layout, detail::offer_space(scene.world.memory(), layout, 0), {}).verdicts(holder);
    whole = detail::read_line(scene.world.memory(), verdicts);
  }

  detail::MailboxMap mailboxes() {
    return {scene.world.layout(), detail::offer_space(scene.world.memory(), scene.world.layout(), 0), {}};
  }
  bool denied_with(const detail::Line& line) {
    detail::write_line(scene.world.memory(), verdicts, line);
    const Result<Outcome> outcome = settle(cast.bystander.table, token);
    return outcome && *outcome == Outcome::not_committed;
  }
  bool denied_after_flipping(std::uint64_t intents, std::uint64_t seals) {
    detail::Line line = whole;
    for (std::size_t word = 0; word < line.size(); ++word) line[word] ^= word % 2 == 0 ? intents : seals;
    return denied_with(line);
  }

  Scene scene{1, table_with_offers()};
  Serving cast{scene, kColumnBytes};
  Token token;
  detail::Address verdicts = 0;
  detail::Line whole{};
};

TEST_F(DeadSendersVerdicts, DamagedVerdictLooksLikeNone) {
  for (const std::uint64_t intents : {0ULL, 1ULL, 3ULL << 62, ~0ULL}) {
    for (const std::uint64_t seals : {0ULL, 1ULL, 3ULL << 62, ~0ULL})
      EXPECT_FALSE(denied_after_flipping(intents, seals)) << intents << ' ' << seals;
  }
}

TEST_F(DeadSendersVerdicts, ThatAreGarbageNeverLookLikeNone) {
  const std::size_t slot = 2 * detail::offer_in(token)->trail->sender;
  for (int trial = 0; trial < 30'000; ++trial) {
    detail::Line line = whole;
    for (const std::size_t word : {slot, slot + 1}) line[word] = scene.world.random(~0ULL);
    ASSERT_FALSE(denied_with(line)) << trial;
  }
}

TEST_F(DeadSendersVerdicts, ThatAreZeroedWithTheirRulingStayInDoubtBesideAnotherHolders) {
  const detail::Layout& layout = scene.world.layout();
  detail::Fabric& memory = scene.world.memory();
  const detail::MailboxMap map(layout, detail::offer_space(memory, layout, 0), {});
  detail::rule_slots(memory, map, cast.bystander.table.identity().seat);
  detail::write_line(memory, map.anchor(map.farewells(cast.holder.table.identity().seat)), {});
  EXPECT_FALSE(denied_with({}));
}

TEST_F(DeadSendersVerdicts, ThatAreZeroedStayInDoubtInARegionOfBothBackEnds) {
  detail::Fabric& memory = scene.world.memory();
  const detail::Seat holder = cast.holder.table.identity().seat;
  detail::rule_slots(memory, mailboxes().of_other_back_end(), holder);
  const detail::Address at = mailboxes().anchor(mailboxes().farewells(holder));
  const detail::Line ruled = detail::read_line(memory, at);
  for (std::size_t word = 0; word < ruled.size(); ++word) {
    detail::Line line = ruled;
    line[word] = 0;
    detail::write_line(memory, at, line);
    EXPECT_FALSE(denied_with({})) << word;
  }
}

TEST_F(DeadSendersVerdicts, ThatAreZeroedWithTheirRulingStayInDoubtWhenTheHolderRulesAgain) {
  detail::Fabric& memory = scene.world.memory();
  const detail::Seat holder = cast.holder.table.identity().seat;
  for (const detail::MailboxMap& map : {mailboxes(), mailboxes().of_other_back_end()}) {
    detail::write_line(memory, verdicts, {});
    detail::write_line(memory, map.anchor(map.farewells(holder)), {});
    detail::rule_slots(memory, map, holder);
    EXPECT_TRUE(settle(cast.bystander.table, token).is(Errc::truncated));
  }
}

TEST_F(DeadSendersVerdicts, ThatAreZeroedWithAllTablesStayInDoubtWhenThoseAreMadeAnew) {
  detail::Fabric& memory = scene.world.memory();
  const detail::MailboxMap map = mailboxes();
  const detail::Seat sender = detail::offer_in(token)->trail->sender;
  Peer* successor = &scene.join();
  if (successor->table.identity().seat != sender) successor = &scene.join();
  ASSERT_EQ(successor->table.identity().seat, sender);
  for (detail::Address at = map.openings(0); at < map.ring(0, 0); at += detail::kLineBytes)
    detail::write_line(memory, at, {});
  for (detail::Seat holder = 0; holder < map.seats(); ++holder) detail::rule_slots(memory, map, holder);
  EXPECT_TRUE(settle(cast.bystander.table, token).is(Errc::truncated));

  const Column column = successor->column("x");
  cast.start();
  const Submission later = column.submit(bytes("later")).value();
  EXPECT_TRUE(later.wait(100us).is(Errc::timeout));
  cast.resume();
  EXPECT_TRUE(later.wait().value());
  EXPECT_TRUE(settle(cast.bystander.table, token).is(Errc::truncated));
}

TEST_F(DeadSendersVerdicts, ThatAreZeroedLookLikeNone) { EXPECT_FALSE(denied_with({})); }

TEST_F(DeadSendersVerdicts, ThatAreZeroedStayInDoubtOnceTheSlotIsUsedAgain) {
  detail::write_line(scene.world.memory(), verdicts, {});
  const detail::Layout& layout = scene.world.layout();
  const detail::MailboxMap map(layout, detail::offer_space(scene.world.memory(), layout, 0), {});
  const detail::Seat sender = detail::offer_in(token)->trail->sender;
  const detail::Seat holder = cast.holder.table.identity().seat;
  Peer* successor = &scene.join();
  if (successor->table.identity().seat != sender) successor = &scene.join();
  ASSERT_EQ(successor->table.identity().seat, sender);
  detail::KeptVerdicts(*detail::Access::peer(successor->table).tenure(detail::kNever)->member, map)
      .inherit(holder);

  detail::Line reused;
  for (std::size_t word = 0; word < reused.size(); ++word) reused[word] = detail::no_verdict()[word % 2];
  EXPECT_FALSE(denied_with(reused));
}

TEST(Parcels, OldVerdictPassesForNew) {
  Scene scene(1, table_with_offers());
  scene.join().column("x");
  detail::Fabric& memory = scene.world.memory();
  const detail::MailboxMap map(scene.world.layout(), detail::offer_space(memory, scene.world.layout(), 0),
                               {});
  const auto first_parcel = [&](detail::Outbox& outbox) {
    outbox.load_verdicts(memory);
    return outbox.put({1, 1, 1}, 0, {});
  };
  detail::Outbox rehearsal(map, 1, 0, 1), outbox(map, 1, 0, 1);
  const std::uint64_t checksum = first_parcel(rehearsal).checksum;
  detail::write_word(memory, map.verdicts(1), detail::encode_intent(checksum, 7));
  EXPECT_EQ(outbox.verdict(first_parcel(outbox)).kind, detail::Verdict::untouched);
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
