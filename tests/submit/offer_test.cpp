#include "catalogue/offer_space.hpp"
#include "column/ring.hpp"
#include "lock/record.hpp"
#include "offer/drain.hpp"
#include "offer/parcel.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;

class Offers : public testing::Test {
 protected:
  void SetUp() override { cast.start(); }

  detail::MailboxMap map() {
    const detail::Layout& layout = scene.world.layout();
    return {layout, detail::offer_space(scene.world.memory(), layout, 0), {}};
  }
  detail::Address ring() { return map().ring(seat_of(cast.holder), seat_of(cast.sender)); }
  static detail::Seat seat_of(Peer& peer) { return peer.table.identity().seat; }
  std::optional<detail::Seat> holder_of_offers(Identity life) {
    const auto pool = cast.bystander.process.pool();
    return detail::holder_of_offers(*pool, scene.world.memory(), scene.world.layout(), life.seat, 0,
                                    life.life);
  }

  Scene scene{1, table_with_offers()};
  Serving cast{scene};
};

TEST_F(Offers, TheHolderCommitsARowWhileItsSenderIsNotRunning) {
  const Submission submission = cast.offer("offered");
  cast.sender.process.pause();
  cast.resume();
  const Rows rows = cast.other.read().value();
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "offered"));
  cast.sender.process.resume();
  const Receipt receipt = submission.wait().value();
  EXPECT_EQ(receipt.position, rows.rows[1].position);
  EXPECT_EQ(receipt.epoch, rows.rows[0].epoch);
  EXPECT_EQ(settle(cast.bystander.table, receipt.token).value(), Outcome::committed);
  EXPECT_EQ(append_counts(cast.sender.table).offered, 1U);
  EXPECT_EQ(append_counts(cast.sender.table).grants, 0U);
  EXPECT_EQ(append_counts(cast.holder.table).served, 1U);
}

TEST_F(Offers, AnAppendThatTimesOutHasATokenThatSaysYesLater) {
  const Receipt receipt = cast.sent.append(bytes("offered"), 1ms);
  ASSERT_EQ(receipt.outcome, Outcome::unknown);
  EXPECT_TRUE(receipt.is(Errc::timeout));
  cast.resume();
  EXPECT_EQ(settle(cast.bystander.table, Token::parse(receipt.token.to_string()).value()).value(),
            Outcome::committed);
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "offered"));
}

TEST_F(Offers, AnAppendThatTimedOutIsNotTriedAgainOnceItsHolderIsRevoked) {
  const Receipt receipt = cast.sent.append(bytes("offered"), 1ms);
  scene.revoke(cast.holder);
  EXPECT_EQ(settle(cast.bystander.table, receipt.token).value(), Outcome::not_committed);
  cast.resume();
  cast.sent.append(bytes("next")).value();
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "next"));
}

TEST_F(Offers, AnAppendWithNoTimeIsNeverLeftInDoubt) {
  const Receipt receipt = cast.sent.append(bytes("late"), 0s);
  EXPECT_EQ(receipt.outcome, Outcome::not_committed);
  cast.resume();
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first"));
}

TEST_F(Offers, ARowThatDoesNotFitEndsTheHoldAndItsSenderLearnsWhy) {
  const Submission large = cast.offer(pattern(kPage - 32));
  const Submission small = cast.sent.submit(bytes("small")).value();
  cast.resume();
  EXPECT_TRUE(large.wait()->is(Errc::column_full));
  EXPECT_TRUE(small.wait().value());
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "small"));
}

TEST_F(Offers, ARowFromAThreadWithAGuardIsNotOffered) {
  const Guard leadership = cast.sender.table.domain("leader")->lock().value();
  const Submission tied = cast.sent.submit(bytes("tied")).value();
  cast.resume();
  EXPECT_TRUE(tied.wait().value());
  EXPECT_EQ(append_counts(cast.sender.table).offered, 0U);
}

TEST_F(Offers, ADamagedParcelIsNeverCommittedAndItsRowGoesAnotherWay) {
  const Submission submission = cast.offer("offered");
  detail::Line line = detail::read_line(scene.world.memory(), ring());
  line[5] ^= std::uint64_t{1} << 40;
  detail::write_line(scene.world.memory(), ring(), line);
  cast.resume();
  EXPECT_TRUE(submission.wait().value());
  EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "offered"));
}

TEST_F(Offers, DamagedRecordStrandsOffer) {
  const Submission submission = cast.offer("offered");
  const detail::Address record = scene.world.layout().domain(scene.entry("x").index).record();
  detail::Line line = detail::read_line(scene.world.memory(), record);
  line[1] ^= 4;
  detail::write_line(scene.world.memory(), record, line);
  cast.holder.process.kill();
  scene.revoke(cast.holder);
  const Receipt receipt = submission.wait(5s).value();
  EXPECT_EQ(receipt.outcome, Outcome::unknown);
  EXPECT_TRUE(receipt.is(Errc::corrupt));
  EXPECT_FALSE(flush(cast.sender.table));
}

// What a reader sees at any moment is what the holder's death would leave. Each submission takes a line.
void expect_backlog_spares_rows(std::uint64_t size, std::uint64_t limit) {
  const std::uint64_t rows = limit / detail::kLineBytes;
  bool offered = false;
  Scene scene{1, table_with_offers()};
  Serving cast{scene, size};
  cast.other.keep({.bytes = limit}).value();
  for (std::uint64_t row = 0; row < rows; ++row) cast.other.append(bytes("old")).value();
  std::vector<Submission> backlog;
  cast.sender.process.at_mark("offer.sent", [&] { offered = true; });
  cast.start([&] {
    while (backlog.size() < rows) backlog.push_back(cast.sent.submit(bytes("new")).value());
  });
  ASSERT_TRUE(scene.world.run_until([&] { return offered; }));

  const detail::Layout& layout = scene.world.layout();
  const detail::DomainEntry entry = scene.entry("x");
  const detail::Ring ring{scene.world.memory(), layout, entry};
  std::uint64_t fewest = rows;
  cast.holder.process.resume();
  ASSERT_TRUE(scene.world.run_until([&] {
    std::ignore = detail::attempt([&] {  // A line may be in the middle of a write.
      const Position head = ring.read_head();
      fewest = std::min(fewest,
                        detail::tail_of(detail::read_record(ring.fabric, layout, entry.index).cargo) - head);
    });
    return backlog.back().done();
  }));
  // A drop takes an eighth. With no room at all, even one write has a drop before its commit.
  EXPECT_GE(fewest, rows / 8 * (limit < size ? 7 : 6));
  for (const Submission& submission : backlog) EXPECT_TRUE(submission.wait().value());
}

TEST(OffersToAKeptColumn, KilledServingHolderDropsKeptRows) {
  expect_backlog_spares_rows(5 * kPage, 4 * kPage);
}

TEST(OffersToAKeptColumn, KilledSubmitterEmptiesTightColumn) {
  for (const std::uint64_t size : {kPage, 4 * kPage}) {
    for (const std::uint64_t spare : {0, 3})
      expect_backlog_spares_rows(size, size - spare * detail::kLineBytes);
  }
}

class OffersOnAFullDisk : public Offers {
 protected:
  // The peer's next store in that range finds no space.
  void refuse_once(Peer& peer, detail::Extent range) {
    scene.world.on_step([this, &peer, range](sim::Process& process, const sim::Step& step) {
      if (&process == &peer.process && step.kind == sim::Step::store &&
          step.address - range.address < range.size && !std::exchange(refused, true))
        throw Error(Errc::no_space, "the disk is full");
    });
  }
  void expect_it_lands_in_the_same_lives(const Submission& submission) {
    cast.resume();
    EXPECT_TRUE(submission.wait(5s).value());
    scene.world.run_for(100ms);
    EXPECT_TRUE(refused);
    EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "offered"));
    EXPECT_EQ(scene.world.revoked_through(seat_of(cast.holder)), 0U);
    EXPECT_EQ(scene.world.revoked_through(seat_of(cast.sender)), 0U);
  }

  bool refused = false;
};

TEST_F(OffersOnAFullDisk, FullDiskEndsServingLeader) {
  refuse_once(cast.holder, detail::Access::open(cast.other.domain())->entry().extent);
  expect_it_lands_in_the_same_lives(cast.offer("offered"));
}

TEST_F(OffersOnAFullDisk, EndNoSenderWhoseParcelDoesNotFit) {
  refuse_once(cast.sender, {ring(), map().ring_bytes()});
  expect_it_lands_in_the_same_lives(cast.offer("offered"));
}

TEST_F(OffersOnAFullDisk, EndNoSenderWhoseOpeningsDoNotFit) {
  refuse_once(cast.sender, {map().openings(seat_of(cast.sender)), detail::kLineBytes});
  expect_it_lands_in_the_same_lives(cast.sent.submit(bytes("offered")).value());
}

TEST_F(Offers, AFirstParcelThatNobodyTookCostsNoSearch) {
  bool searched = false;
  cast.sender.process.at_mark("submit.settles", [&] { searched = true; });
  const Submission submission = cast.offer("offered");
  cast.holder.process.kill();
  scene.revoke(cast.holder);
  EXPECT_TRUE(submission.wait(5s).value());
  EXPECT_FALSE(searched);
}

TEST(DamagedVerdicts, NeverMakeARowLandTwice) {
  for (const std::uint64_t damaged_words : {0b01, 0b10, 0b11}) {
    Scene scene(1, table_with_offers());
    Serving cast(scene);
    cast.start();
    const Submission submission = cast.offer("offered");
    EXPECT_TRUE(submission.wait(100us).is(Errc::timeout));
    cast.sender.process.pause();
    cast.resume();

    const detail::Layout& layout = scene.world.layout();
    const detail::MailboxMap map(layout, detail::offer_space(scene.world.memory(), layout, 0), {});
    const detail::Address line = map.verdicts(cast.holder.table.identity().seat);
    detail::Line words = detail::read_line(scene.world.memory(), line);
    const std::size_t first = map.verdict_index(cast.sender.table.identity().seat, 0);
    for (const std::size_t word : {0, 1}) words[first + word] *= 1 - (damaged_words >> word & 1);
    detail::write_line(scene.world.memory(), line, words);

    cast.sender.process.resume();
    EXPECT_EQ(submission.wait()->position, 1U);
    EXPECT_THAT(rows_unlocked(cast.other), ElementsAre("first", "offered"));
  }
}

TEST_F(Offers, ADeadSenderIsNotDrainedWhileItsHolderMayStillCommitForIt) {
  const Identity dead = cast.sender.table.identity();
  cast.offer("offered");
  cast.sender.process.kill();
  scene.revoke(cast.sender);
  scene.world.run_for(5ms);
  EXPECT_EQ(holder_of_offers(dead), seat_of(cast.holder));
  EXPECT_EQ(holder_of_offers(cast.bystander.table.identity()), std::nullopt);
  cast.resume();
  EXPECT_TRUE(scene.world.run_until([&] { return !holder_of_offers(dead); }, 100ms));
}

TEST_F(Offers, DamageToAnyLineOfOpeningsOrFarewellsIsNamedOrHarmlessAndNeverDrainsASenderEarly) {
  const Identity dead = cast.sender.table.identity();
  cast.offer("offered");
  cast.sender.process.kill();
  scene.revoke(cast.sender);
  detail::Fabric& memory = scene.world.memory();
  const auto faults = [&] {
    return detail::check_mailboxes(*cast.bystander.process.pool(), memory, scene.world.layout());
  };
  EXPECT_THAT(faults(), testing::IsEmpty());
  for (const detail::Address table : {map().openings(dead.seat), map().farewells(seat_of(cast.holder))}) {
    for (const detail::Address line : {table, map().anchor(table)}) {
      const detail::Line whole = detail::read_line(memory, line);
      const unsigned bits = 64 * map().seats();
      for (unsigned bit = 0; bit <= bits; ++bit) {
        detail::Line damaged = bit < bits ? whole : detail::Line{};
        if (bit < bits) damaged.at(bit / 64) ^= 1ULL << bit % 64;
        detail::write_line(memory, line, damaged);
        ASSERT_EQ(holder_of_offers(dead), seat_of(cast.holder)) << bit;
        ASSERT_EQ(faults().size(), line == table ? 1U : 0U) << bit;
      }
      detail::write_line(memory, line, whole);
    }
  }
}

TEST_F(Offers, ADeadSendersMailboxKeepsNoRowOnceItIsSwept) {
  cast.offer("a secret row");
  cast.sender.process.kill();
  scene.revoke(cast.sender);
  EXPECT_NE(detail::read_line(scene.world.memory(), ring()), detail::Line{});
  cast.resume();
  scene.world.run_for(250ms);
  EXPECT_EQ(detail::read_line(scene.world.memory(), ring()), detail::Line{});
}

TEST_F(Offers, AMailboxThatHasGoneQuietKeepsNoRow) {
  const Submission submission = cast.offer("a secret row");
  cast.resume();
  EXPECT_TRUE(submission.wait().value());
  EXPECT_NE(detail::read_line(scene.world.memory(), ring()), detail::Line{});
  scene.world.run_for(1200ms);
  EXPECT_EQ(detail::read_line(scene.world.memory(), ring()), detail::Line{});
}

}  // namespace
}  // namespace fablock::test
