// One mailbox, with its two ends worked by hand.
#include "offer/inbox.hpp"

#include "catalogue/offer_space.hpp"
#include "offer/kept_verdicts.hpp"
#include "offer/life_table.hpp"
#include "offer/outbox.hpp"
#include "offer/ruling.hpp"
#include "table/open_domain.hpp"
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

class Mailbox : public testing::Test {
 protected:
  static detail::Member& member_of(const Peer& peer) {
    return *detail::Access::peer(peer.table).tenure(detail::kNever)->member;
  }

  void SetUp() override {
    outbox.request_verdicts(memory);
    memory.fence();
    outbox.load_verdicts(memory);
  }
  detail::Stub put() {
    const detail::Stub stub = outbox.put({}, 0, {});
    outbox.post_parcels(memory);
    post_head();
    return stub;
  }
  void post_head() {
    memory.fence();
    outbox.post_head(memory);
    memory.fence();
  }
  std::size_t take() {
    inbox.request_heads();
    holder.fabric.fence();
    inbox.load_heads();
    inbox.request_parcels();
    holder.fabric.fence();
    return inbox.load_parcels().size();
  }

  Scene scene{1, table_with_offers()};
  detail::Member& holder = member_of(scene.join());
  Peer& sender = scene.join();
  const Identity life = sender.table.identity();
  detail::Fabric& memory = scene.world.memory();
  const detail::MailboxMap map{
      scene.world.layout(), detail::offer_space(memory, scene.world.layout(), 0), {}};
  detail::Inbox inbox{holder, map};
  detail::Outbox outbox{map, holder.seat, life.seat, life.life};
};

TEST_F(Mailbox, GivesNoParcelTwiceWhenOnlyItsStartMoves) {
  put();
  const detail::Stub second = put();
  EXPECT_EQ(take(), 2U);
  outbox.retire_oldest(&second);
  post_head();
  EXPECT_EQ(take(), 0U);
  put();
  EXPECT_EQ(take(), 1U);
}

// The holder has set out to commit a parcel, and has written no seal.
class UnsealedVerdict : public Mailbox {
 protected:
  void SetUp() override {
    Mailbox::SetUp();
    const detail::Stub stub = put();
    name = detail::offer_name(stub.checksum);
    inbox.intend({life.seat, {.checksum = stub.checksum, .number = stub.number}}, 70);
    inbox.post_intents();
    holder.fabric.fence();
    slot = map.verdicts(holder.seat) + map.verdict_index(life.seat, stub.number) * detail::kWordBytes;
    detail::read_words(memory, slot, words);
  }
  detail::Verdict found_in(const detail::VerdictWords& stored, detail::OfferName wanted) {
    memory.store(slot, std::as_bytes(std::span(stored)));
    memory.flush(slot, sizeof stored);
    memory.fence();
    return find_verdict(memory, map, trail, wanted, 0, 100);
  }

  const detail::LifeTable openings{memory, map, map.openings(life.seat), 0};
  const detail::Trail trail = detail::KeptVerdicts(member_of(sender), map).trail();
  detail::OfferName name = 0;
  detail::Address slot = 0;
  detail::VerdictWords words{};
};

TEST_F(UnsealedVerdict, IsNeverNoneAfterAnyTwoFlippedBits) {
  EXPECT_EQ(found_in(words, name).kind, detail::Verdict::intended);
  EXPECT_EQ(found_in(words, name + 2).kind, detail::Verdict::untouched);
  for (unsigned first = 0; first < 128; ++first) {
    for (unsigned second = 0; second < first; ++second) {
      detail::VerdictWords damaged = words;
      for (const unsigned bit : {first, second}) damaged[bit / 64] ^= std::uint64_t{1} << bit % 64;
      const detail::Verdict verdict = found_in(damaged, name);
      ASSERT_TRUE(verdict.kind == detail::Verdict::unreadable || verdict.position == 70)
          << first << ' ' << second;
    }
  }
}

TEST_F(UnsealedVerdict, OfWhichOnlyOneWordHasLandedIsNoDamage) {
  const detail::VerdictWords before = detail::no_verdict();
  EXPECT_EQ(found_in({before[0], words[1]}, name).kind, detail::Verdict::untouched);
  EXPECT_EQ(found_in({words[0], before[1]}, name).kind, detail::Verdict::intended);
  EXPECT_EQ(found_in({words[0], before[1]}, name + 2).kind, detail::Verdict::untouched);
}

TEST_F(UnsealedVerdict, LeavesThoseOfFormat3Readable) {
  constexpr detail::OfferName kName = 0x1234567;
  constexpr detail::VerdictWords kSealed{0x1219007300000046, 0x67d61bb800000046};  // As 354f4fdc wrote it.
  EXPECT_EQ(found_in(kSealed, kName).kind, detail::Verdict::sealed);
  EXPECT_EQ(found_in(kSealed, kName).position, 70U);
  EXPECT_EQ(found_in({kSealed[0], words[1]}, kName).kind, detail::Verdict::intended);
  EXPECT_EQ(found_in(kSealed, kName + 2).kind, detail::Verdict::untouched);
}

TEST_F(Mailbox, GivesNothingOfALifeThatHasBeenBidFarewell) {
  put();
  EXPECT_EQ(take(), 1U);
  put();
  sender.process.kill();
  scene.revoke(sender);
  ASSERT_TRUE(scene.world.run_until([&] { return inbox.owes_farewells(); }));
  inbox.post_farewells();
  EXPECT_EQ(take(), 0U);
}

// Over a network a mailbox has many slots, and its head does not say how many are in use.
TEST_F(Mailbox, DeadSendersShortenTokenHorizon) {
  const detail::MailboxMap served = map.of_other_back_end();
  const detail::Address slots =
      served.verdicts(holder.seat) + served.verdict_index(life.seat, 0) * detail::kWordBytes;
  for (std::size_t at = 0; at < served.window() * sizeof(detail::VerdictWords); at += detail::kLineBytes)
    detail::write_line(memory, slots + at, {1, 2, 3, 4, 5, 6, 7, 8});
  detail::Outbox last(served, holder.seat, life.seat, life.life);
  last.request_verdicts(memory);
  memory.fence();
  last.load_verdicts(memory);
  last.put({}, 0, bytes(pattern(last.room())));
  last.post_head(memory);
  memory.fence();

  detail::KeptVerdicts kept(member_of(sender), served);
  const std::uint64_t before = kept.trail().count;
  kept.inherit(holder.seat);
  EXPECT_EQ(kept.trail().count - before, 1U);

  // Each of a head's parcels is copied, and all that could be there if their number is damaged.
  for (int parcel = 0; parcel < 6; ++parcel) last.put({}, 0, bytes(pattern(200)));
  last.post_head(memory);
  memory.fence();
  kept.inherit(holder.seat);
  EXPECT_EQ(kept.trail().count - before, 1U + 3);
  detail::write_line(
      memory, served.next_number(holder.seat, life.seat) / detail::kLineBytes * detail::kLineBytes, {});
  kept.inherit(holder.seat);
  EXPECT_EQ(kept.trail().count - before, 1U + 3 + (served.window() + 2) / 3);
}

}  // namespace
}  // namespace fablock::test
