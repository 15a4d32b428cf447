// One mailbox, with its two ends worked by hand.
#include "offer/inbox.hpp"

#include "catalogue/offer_space.hpp"
#include "offer/outbox.hpp"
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

}  // namespace
}  // namespace fablock::test
