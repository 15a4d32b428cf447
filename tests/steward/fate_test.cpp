// What became of a row that went to a steward, and when it can no longer land.
#include "lock/office/drain.hpp"
#include "tests/steward/deaf_sender.hpp"

namespace fablock::test {
namespace {

class Fates : public OnEachBackEnd {};
INSTANTIATE_TEST_SUITE_P(On, Fates, testing::Bool(), OnEachBackEnd::name);

// Every other seat is filled first.
DeafSender& sit_in_the_seat_of(const DeafSender& dead, FateScene& scene, std::deque<DeafSender>& newcomers) {
  while (newcomers.emplace_back(scene).life().seat != dead.life().seat) continue;
  return newcomers.back();
}

TEST(SentTokens, KeepEveryField) {
  const Token column{~0ULL, kMaxDomains, (1ULL << 42) - 1, 0, detail::kMaxPosition};
  const detail::SentRun largest{
      15, kMaxPeers - 1, {~0U, ~1U, ~2U}, (1 << 14) - 1, detail::SentRun::kManyLines};
  for (const detail::SentRun& sent : {largest, detail::SentRun{}}) {
    const Token token = detail::token_of_sent(column, sent);
    EXPECT_EQ(detail::sent_in(token), sent);
    EXPECT_EQ(detail::hold_in(token), column);
    EXPECT_FALSE(detail::offer_in(token));
  }
  EXPECT_FALSE(detail::sent_in(column));
  EXPECT_FALSE(detail::sent_in(detail::token_of_offer(column, {.name = 3})));
}

TEST(SentTokens, ThatAreMadeUpAreNeverCommitted) {
  FateScene scene;
  scene.sender.die();
  const auto any = [&](std::uint64_t below) { return static_cast<std::uint32_t>(scene.world.random(below)); };
  for (int trial = 0; trial < 300; ++trial) {
    const Token column{scene.map.salt(), scene.x.index, scene.x.generation, 0, any(4) << any(30)};
    const detail::SentRun sent{any(3), any(6), {any(4) * 16, any(3), any(1ULL << 32)}, any(3), any(1 << 13)};
    const Result<Outcome> fate = scene.fate_of(detail::token_of_sent(column, sent));
    EXPECT_TRUE(fate.is(Errc::invalid_argument) || fate.value() == Outcome::not_committed);
  }
}

TEST_P(Fates, AnUndecidedRowIsWaitedForAndThenFoundWithNoLock) {
  FateScene scene(options());
  scene.steward.process.pause();
  const Token token = scene.sender.send(scene.x, "row");
  for (const Table& table : {scene.owner.table, scene.sender.table})
    EXPECT_TRUE(settle(table, token, 10ms).is(Errc::timeout));
  scene.steward.process.resume();
  EXPECT_EQ(detail::locate(scene.sender.table, token, 1s)->value().row.position, after_one_word(scene.x));
  EXPECT_TRUE(scene.record(scene.x).delegated());
}

TEST_P(Fates, AreTrueWhereverTheStewardDiesWithTheSender) {
  at_every_step([&](std::uint64_t step) {
    FateScene scene(options());
    const bool struck = scene.send_and_pause_steward(step);
    scene.steward.process.kill(kFates[step % kFates.size()]);
    scene.sender.die();
    const Outcome fate = scene.fate_of(scene.token).value();
    EXPECT_EQ(fate, outcome_if(scene.shows("row")));
    scene.start_steward();
    scene.world.run_for(GetParam() ? 20ms : 1ms);
    EXPECT_EQ(fate, outcome_if(scene.shows("row")));
    scene.drop_rows();
    EXPECT_EQ(scene.fate_of(scene.token).value(), fate);
    return struck;
  });
}

TEST_P(Fates, NothingLandsOnceItsSenderIsSweptWhereverTheStewardIsPaused) {
  at_every_step([&](std::uint64_t step) {
    FateScene scene(options());
    const bool struck = scene.send_and_pause_steward(step);
    scene.sender.die();
    EXPECT_TRUE(scene.world.run_until([&] { return scene.sender.is_swept(); }, 10s));
    const bool landed = scene.shows("row");
    scene.steward.process.resume();
    scene.world.run_for(GetParam() ? 40ms : 2ms);
    EXPECT_EQ(scene.shows("row"), landed);
    return struck;
  });
}

TEST_P(Fates, ALiveStewardBidsFarewellAndStays) {
  FateScene scene(options());
  const detail::Life steward = scene.world.revoked_through(scene.map.own_seat());
  scene.sender.die();
  EXPECT_TRUE(scene.world.run_until([&] { return scene.sender.is_swept(); }, 3s));
  EXPECT_EQ(scene.world.revoked_through(scene.map.own_seat()), steward);
  EXPECT_EQ(detail::read_line(scene.world.memory(), scene.map.ring(scene.sender.life().seat)),
            detail::Line{});
}

TEST_P(Fates, ANewStewardTakesNothingOfARevokedLife) {
  FateScene scene(options());
  scene.crash(scene.steward);
  scene.owner.process.pause();  // Its sweep would wipe the ring.
  scene.sender.send(scene.x, "row");
  scene.sender.die();
  scene.start_steward();
  scene.world.run_for(15ms);
  scene.owner.process.resume();
  EXPECT_FALSE(scene.shows("row"));
}

TEST_P(Fates, OutlastTheSeatsNextLivesAndTheRows) {
  FateScene scene(options());
  const Token kept = scene.sender.send(scene.x, "kept");
  EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
  scene.crash(scene.steward);
  const Token lost = scene.sender.send(scene.x, "lost");
  scene.sender.die();
  scene.start_steward();
  std::deque<DeafSender> newcomers;
  for (int life = 0; life < 3; ++life) {
    DeafSender& next = sit_in_the_seat_of(scene.sender, scene, newcomers);
    for (int parcel = 0; parcel < 3; ++parcel)
      EXPECT_EQ(scene.fate_of(next.send(scene.x, "later")).value(), Outcome::committed);
    next.die();
  }
  scene.drop_rows();
  EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
  EXPECT_EQ(scene.fate_of(lost).value(), Outcome::not_committed);

  scene.overwrite(scene.map.kept(scene.sender.life().seat), scene.map.kept_bytes());
  for (const Token& token : {kept, lost}) EXPECT_TRUE(scene.fate_of(token).is(Errc::truncated));
}

TEST(Fate, ASeatsNextLifeWaitsForThePassThatHasTheLastOnesParcel) {
  FateScene scene;
  scene.send_and_pause_steward_before(scene.map.journal());
  scene.sender.die();
  std::deque<DeafSender> newcomers;
  DeafSender& next = sit_in_the_seat_of(scene.sender, scene, newcomers);
  next.log().open();
  scene.steward.process.resume();
  for (int parcel = 0; parcel < 2; ++parcel) EXPECT_TRUE(scene.fate_of(next.send(scene.x, "later")));
  EXPECT_EQ(scene.fate_of(scene.token).value(), outcome_if(scene.shows("row")));
}

// The office does not have the column, so its lock is no wait for the pass.
TEST(Fate, ABounceWhoseSealIsLateIsWaitedFor) {
  FateScene scene;
  const Column column = scene.owner.column("x");
  column.append(bytes("dropped")).value();
  scene.drop_rows();
  Guard guard = column.domain().lock().value();
  scene.send_and_pause_steward_before(scene.map.seal(scene.sender.life().seat, 1));
  guard.unlock().value();
  EXPECT_TRUE(settle(scene.owner.table, scene.token, 10ms).is(Errc::timeout));
  scene.steward.process.resume();
  EXPECT_EQ(scene.fate_of(scene.token).value(), Outcome::not_committed);
}

TEST(Fate, ALifeThatLeavesWithARowUndecidedIsNotSweptUntilThatIsFinal) {
  FateScene scene;
  scene.send_and_pause_steward_before(scene.map.journal());
  const auto [seat, life] = scene.sender.life();
  EXPECT_FALSE(scene.sender.locks().office_drain().finish({seat, 0, 0}, life));
  scene.sender.log().close();
  EXPECT_TRUE(scene.sender.locks().office_drain().finish({seat, 0, 0}, life));
}

TEST(Fate, TheLogForgetsItsOldestLinesAndThenGuessesNothing) {
  FateScene scene;
  const std::uint32_t lines = scene.map.kept_bytes() / detail::kLineBytes;
  const auto parcel = [&](std::uint32_t number) {
    return detail::ParcelId{scene.sender.life().life, 9 + number};
  };
  for (std::uint32_t number = 0; number < lines + 3; ++number)
    scene.sender.log().keep(parcel(number), 5, {RunVerdict::committed, number});
  const detail::ParcelFates fates(scene.world.memory(), scene.map, scene.sender.life().seat, 0);
  for (std::uint32_t number = 0; number < lines + 3; ++number) {
    EXPECT_EQ(fates.verdict(parcel(number), 5),
              (number < 3 ? RunVerdict{} : RunVerdict{RunVerdict::committed, number}));
    for (const std::uint32_t run : {4, 6}) EXPECT_EQ(fates.verdict(parcel(number), run), RunVerdict{});
  }
}

TEST(Fate, NoDamageToTheOfficeGivesAWrongAnswer) {
  for (unsigned damaged = 0; damaged < 128; ++damaged) {
    SCOPED_TRACE(damaged);
    FateScene scene;
    const detail::OfficeMap& map = scene.map;
    const detail::Seat seat = scene.sender.life().seat;
    const Token kept = scene.sender.send(scene.x, "kept");
    EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
    scene.crash(scene.steward, sim::Fate::landed);
    const Token lost = scene.sender.send(scene.x, "lost");
    scene.sender.die();
    const std::array lines{map.opening(seat), map.cursor(0), map.seal(seat, 1),
                           map.journal(),     map.term(),    map.verdicts(seat) + detail::kLineBytes};
    const std::byte garbage{static_cast<unsigned char>(damaged >> lines.size())};
    for (std::size_t line = 0; line < lines.size(); ++line) {
      if ((damaged >> line & 1) != 0) scene.overwrite(lines[line], detail::kLineBytes, garbage);
    }
    EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
    EXPECT_EQ(scene.fate_of(lost).value(), Outcome::not_committed);
    std::deque<DeafSender> newcomers;
    sit_in_the_seat_of(scene.sender, scene, newcomers).log().open();
    scene.drop_rows();
    for (const Token& token : {kept, lost}) {
      const Result<Outcome> fate = scene.fate_of(token);
      EXPECT_TRUE(fate.is(Errc::truncated) || fate.value() == outcome_if(token == kept));
    }
  }
}

// As a restore does. It sets the cursors back, so that they seem to have passed nothing.
TEST(Fate, WipedOfficesLeaveItToTheRows) {
  FateScene scene;
  const Token kept = scene.sender.send(scene.x, "kept");
  EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
  scene.owner.column("x").domain().lock().value();
  scene.crash(scene.steward);
  const Token lost = scene.sender.send(scene.x, "lost");
  scene.sender.die();
  scene.overwrite(scene.map.term(), scene.map.ring(0) - scene.map.term());
  post_new_office_lock(scene.world.memory(), scene.map);
  EXPECT_EQ(scene.fate_of(kept).value(), Outcome::committed);
  EXPECT_EQ(scene.fate_of(lost).value(), Outcome::not_committed);
  scene.drop_rows();
  for (const Token& token : {kept, lost}) EXPECT_TRUE(scene.fate_of(token).is(Errc::truncated));
}

TEST(Fate, OfAHundredColumnsTakesAFewRoundTrips) {
  constexpr auto kRoundTrip = 2ms;
  FateScene scene({.servers = {{.round_trip = kRoundTrip, .memory = true}}},
                  {.peers = 4, .domains = 128, .size = 256 << 20, .dead_after = 2s});
  std::vector<detail::DomainEntry> columns;
  while (columns.size() < 100) columns.push_back(scene.column(std::to_string(columns.size())));
  const std::vector<Token> tokens = scene.sender.send_to_all(columns, "row");
  scene.world.run_for(50ms);
  scene.sender.die();
  const DeafSender next(scene);
  const auto began = scene.world.now();
  const detail::ParcelFates fates = final_verdicts(next.locks(), scene.map, scene.sender.life());
  EXPECT_LE(scene.world.now() - began, 8 * kRoundTrip);
  for (const Token& token : tokens) {
    const detail::SentRun sent = detail::sent_in(token).value();
    EXPECT_EQ(fates.verdict(sent.parcel, sent.run).kind, RunVerdict::committed);
  }
}

}  // namespace
}  // namespace fablock::test
